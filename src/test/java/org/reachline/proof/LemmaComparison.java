package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.Fairness;
import org.reachline.model.State;
import org.reachline.model.language.ParsedModel;
import org.reachline.proof.ProgressProofs.AllPaths;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;
import org.reachline.walk.WalkNets;

/**
 * Holds each lemma of {@link ProgressProofs} and {@link RunOutProofs} against its definition on the listed graph, whether or not a verdict
 * needs it. All modes form one cluster.
 */
final class LemmaComparison {
    private final Effort effort;
    /** The kinds of the lemmas that said something of a reachable state. */
    final Multiset<String> checked = TreeMultiset.create();

    LemmaComparison(Effort effort) {
        this.effort = effort;
    }

    void compare(ParsedModel parsed, String title) {
        StationLine line = new StationLine(parsed.model());
        Board board = new Board(new ModelQuestions(parsed));
        ModeCluster cluster = clusterOf(board, line);
        TimeProofs time = new TimeProofs(board, line);
        time.prove(cluster);
        ListedPaths paths = new ListedPaths(parsed, line);
        for (ProgressLemma lemma : lemmasOf(cluster, null, time)) {
            Set<State> reaching = paths.reaching(
                    paths.where(lemma.goal().state()), lemma.goal().steps(), lemma.operators());
            check("some path", lemma, reaching::contains, paths, title);
        }
        Fairness declared = parsed.properties().stream()
                .map(property -> property.claim().scope())
                .filter(scope -> !scope.isLocal() && scope.hasFairness())
                .map(scope -> scope.fairness())
                .findFirst()
                .orElse(Fairness.NONE);
        RunOutPolicy policy = RunOutPolicy.of(cluster, declared);
        for (AllPaths all : List.of(
                new AllPaths(declared, Set.copyOf(line.switches()), true),
                new AllPaths(
                        declared,
                        Set.copyOf(line.switches().stream()
                                .filter(LineSwitch::keepsAnything)
                                .toList()),
                        false),
                new AllPaths(policy.fairness(), Set.of(), false))) {
            for (ProgressLemma lemma : lemmasOf(cluster, all, time)) {
                Set<State> avoiding = paths.avoiding(lemma.goal(), all);
                check("all paths", lemma, state -> !avoiding.contains(state), paths, all + ", " + title);
            }
        }
        for (LineSwitch opening : cluster.runOutProofs(time, effort).opening) {
            checkOpens(opening, policy, line, paths, title);
        }
    }

    /** Proves the assumptions, the invariants and the bounds, as the ladder does before it needs the lemmas. */
    static ModeCluster clusterOf(Board board, StationLine line) {
        List<Boundary> boundaries = Boundaries.of(line);
        CoverRuns runs = new CoverRuns(Resources.of(1, 1 << 28), 0);
        Supplier<WalkNets> nets = () -> new WalkNets(line.model());
        ModeCluster cluster = new ModeCluster(
                board,
                line,
                boundaries,
                IntStream.range(0, line.modes().size()).boxed().toList(),
                runs,
                new Refuter(board, runs, nets, 0));
        new AssumptionProofs(cluster, ArrivalGuess.of(line, boundaries, nets)).prove(Effort.LINE);
        new SafetyProofs(new OpenDuties(board, line), line).prove(cluster, Effort.LINE);
        return cluster;
    }

    private List<ProgressLemma> lemmasOf(ModeCluster cluster, AllPaths paths, TimeProofs time) {
        return cluster.progressProofs(paths, time)
                .provedFor(cluster.graph.stations, effort)
                .all();
    }

    private void check(String kind, ProgressLemma lemma, Predicate<State> isRight, ListedPaths paths, String title) {
        List<State> region = new ArrayList<>();
        lemma.region()
                .forEach((mode, condition) -> paths.where(condition).stream()
                        .filter(state -> state.configuration() == mode)
                        .forEach(region::add));
        assertThat(region.stream().filter(isRight.negate()).findFirst())
                .as("a state against the lemma on %s to %s, %s", kind, lemma.goal(), title)
                .isEmpty();
        checked.add(kind, region.isEmpty() ? 0 : 1);
    }

    private void checkOpens(LineSwitch change, RunOutPolicy policy, StationLine line, ListedPaths paths, String title) {
        Set<State> ends = paths.where(change.guard());
        line.switchesFrom(change.source()).stream()
                .filter(other -> other.declared().urgent())
                .forEach(urgent -> ends.addAll(paths.where(urgent.guard())));
        Set<State> reaching = paths.reaching(ends, line.noTransitions(), policy.operators());
        assertThat(paths.states().stream()
                        .filter(state -> state.configuration() == change.source() && !reaching.contains(state))
                        .findFirst())
                .as(
                        "a state from which %s cannot be opened, %s",
                        change.declared().name(), title)
                .isEmpty();
        checked.add("switch opens", change.guard().readStations().cardinality() > 1 ? 1 : 0);
    }
}
