package org.reachline.proof;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.decide.Question;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.CoverRun;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.cover.RunSearch;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;

/**
 * Proves {@link PathGoal}s in one cluster: each on its own stations, then all together on the line's plain interfaces, and what is left on
 * covers of its own. Thread-safe.
 *
 * <p>A step that an interface hides takes two games. The line can force an event into the station, and after it the station can reach the
 * step whatever the line does.
 */
final class PathProofs {
    private final ModeCluster cluster;
    private final TimeProofs time;
    private final Effort effort;
    /** The goals, each with the entries that were known to win when this pass began. */
    private final Map<PathGoal, BitSet> goals;

    private final Map<Fires, Supplier<List<Fires>>> substitutes = new ConcurrentHashMap<>();
    /** The goals for which a real run has been sought that shows them to fail, each with the stations that were exact. */
    private final Set<List<?>> sought = ConcurrentHashMap.newKeySet();

    PathProofs(ModeCluster cluster, Map<PathGoal, BitSet> goals, TimeProofs time, Effort effort) {
        this.cluster = cluster;
        this.goals = goals;
        this.time = time;
        this.effort = effort;
    }

    /** One search of the line answers all goals. */
    void proveTogether() {
        cluster.rungs.commonLines(effort).forEach(line -> attempt(line, List.copyOf(goals.keySet()), Reads.NOTHING));
    }

    /** Returns pieces of work that can be done at once, for the goals that are still wanted. */
    List<Runnable> provingOnSlices() {
        List<PathGoal> formulas = wantedFormulas();
        if (effort == Effort.SLICES) {
            return List.of(() -> {
                rungByRung(
                                formulas,
                                own -> cluster.rungs.slices(own, effort).stream()
                                        .limit(2)
                                        .toList())
                        .forEach(Runnable::run);
                // The line's search answers these too, if it is needed at all.
                if (formulas.stream().noneMatch(this::isWanted)) {
                    attemptOnEachStation(builtIn());
                }
            });
        }
        List<Runnable> work = rungByRung(formulas, own -> cluster.rungs.slices(own, cluster.onSlices(effort)));
        work.add(Math.min(formulas.size(), work.size()), () -> attemptOnEachStation(builtIn()));
        return work;
    }

    /** All goals get their first rung before any gets its second, so that a hopeless one delays no other. */
    private List<Runnable> rungByRung(List<PathGoal> some, Function<BitSet, List<Rung>> rungs) {
        List<List<Runnable>> byGoal =
                some.stream().map(goal -> attemptsOn(goal, rungs)).toList();
        List<Runnable> work = new ArrayList<>();
        IntStream.range(0, byGoal.stream().mapToInt(List::size).max().orElse(0))
                .forEach(turn ->
                        byGoal.stream().filter(own -> turn < own.size()).forEach(own -> work.add(own.get(turn))));
        return work;
    }

    /** Does the same for the searches of the line that serve only some goals. */
    List<Runnable> provingOnLines() {
        List<Runnable> work = rungByRung(wantedFormulas(), own -> cluster.rungs.lines(own, effort));
        work.add(() -> cluster.rungs.lines(new BitSet(), effort).stream()
                .skip(cluster.rungs.commonLines(effort).size())
                .forEach(line -> attempt(line, builtIn(), Reads.NOTHING)));
        return work;
    }

    private List<PathGoal> wantedFormulas() {
        return goals.keySet().stream()
                .filter(goal -> goal.hasFormula() && isWanted(goal))
                .toList();
    }

    private List<PathGoal> builtIn() {
        return goals.keySet().stream().filter(goal -> !goal.hasFormula()).toList();
    }

    /** @param rungs gives them for the stations that the goal reads */
    private List<Runnable> attemptsOn(PathGoal goal, Function<BitSet, List<Rung>> rungs) {
        Reads reads = ClaimForms.readsOf(List.of(goal.formula), cluster.line, cluster.modes);
        return rungs.apply(reads.stations(cluster.line, cluster.modes)).stream()
                .<Runnable>map(
                        rung -> () -> attempt(rung, List.of(goal), FairLines.addTo(reads, goal.scope.fairness())))
                .toList();
    }

    /** One station that never stops is enough to rule out deadlocks and standstills. */
    private void attemptOnEachStation(List<PathGoal> builtIn) {
        if (cluster.graph.timed || cluster.graph.stations.cardinality() > 1) {
            cluster.graph.stations.stream().forEach(station -> attempt(alone(station), builtIn, Reads.NOTHING));
        }
        if (effort.hasLemmas()) {
            cluster.graph.stations.stream()
                    .forEach(station -> attempt(withThoseItReads(station), builtIn, Reads.NOTHING));
        }
    }

    private Rung withThoseItReads(int station) {
        BitSet own = StationGraph.only(station);
        BitSet slice = StationGraph.union(cluster.graph.freezing, cluster.graph.withThoseReadBy(own));
        return cluster.rungs.rung("one station and the neighbours", own, slice, 1, effort.sliceWork);
    }

    private Rung alone(int station) {
        BitSet slice = StationGraph.union(cluster.graph.freezing, StationGraph.only(station));
        return new Rung("one station alone", slice, slice, PathQuery.MANY_ZONES, effort.sliceWork);
    }

    private boolean isWanted(PathGoal goal) {
        return !goal.wantedAmong(cluster.modes).isEmpty()
                || (goal.needsOtherEntries()
                        && cluster.modes.stream()
                                .anyMatch(mode -> cluster.line.isEntry(mode)
                                        && !goal.winningEntries().get(mode)));
    }

    /** A goal that only warnings need is judged if a search is made for others. */
    private void attempt(Rung rung, List<PathGoal> some, Reads reads) {
        List<PathGoal> open = some.stream().filter(this::isWanted).toList();
        if (open.stream().anyMatch(PathGoal::isRequired)) {
            List<Question> questions = open.stream()
                    .flatMap(goal -> goal.questionsAmong(cluster.modes))
                    .toList();
            var _ = cluster.errandFor(questions, effort).run(() -> search(rung, open, reads));
        }
    }

    private void search(Rung rung, List<PathGoal> open, Reads reads) {
        if (!cluster.mayFit(PathQuery.class, rung)) {
            return;
        }
        CoverBuilder builder = newCover(rung, reads, open.stream().anyMatch(PathGoal::takesSwitches));
        List<PathQuery.Asked> asked = new ArrayList<>();
        for (PathGoal goal : open) {
            PathTranslator translator = new PathTranslator(
                    cluster, builder, goal, goals.getOrDefault(goal, new BitSet()), time, this::substitutesFor);
            asked.add(new PathQuery.Asked(translator.whole(), goal.takesSwitches()));
            asked.add(new PathQuery.Asked(translator.ofEntries(), true));
        }
        Cover cover = builder.build();
        cluster.ask(cover, new PathQuery(asked, rung.mostZones()), rung).ifPresent(proofs -> {
            for (int index = 0; index < open.size(); index++) {
                open.get(index)
                        .addWinningEntries(cover.lineModesOf(proofs.atEntry().get(2 * index + 1)));
                open.get(index)
                        .post(
                                cover.lineModesOf(proofs.everywhere().get(2 * index)),
                                cover.lineModesOf(proofs.atEntry().get(2 * index)),
                                rung.words());
                if (cluster.canGuideRuns(rung)) {
                    refute(
                            rung,
                            reads,
                            open.get(index),
                            cover.lineModesOf(proofs.suspect().get(2 * index)));
                }
            }
        });
    }

    /** Seeks a real run into each of some modes, to a state in which the cover shows that a formula is false. */
    private void refute(Rung rung, Reads reads, PathGoal goal, BitSet suspects) {
        if (suspects.stream().allMatch(mode -> goal.refutedBy(mode).isEmpty())
                || !sought.add(List.of(goal, rung.exact()))) {
            return;
        }
        CoverBuilder builder = newCover(rung, reads, goal.takesSwitches());
        PathQuery.Asked asked = new PathQuery.Asked(
                new PathTranslator(cluster, builder, goal, new BitSet(), time, _ -> List.of()).whole(),
                goal.takesSwitches());
        Cover cover = builder.build();
        var _ = cluster.runs.explore(cover.net(), rung.mostWork(), search -> {
            IntFunction<Optional<CoverRun>> runs = RunSearch.falsifying(search, asked, builder.phasePlaces());
            suspects.stream()
                    .filter(mode -> !goal.refutedBy(mode).isEmpty())
                    .forEach(mode -> runs.apply(cover.modeOf(mode))
                            .flatMap(run -> cluster.refuter.follow(cluster, run, builder, cover, mode))
                            .ifPresent(moves -> goal.fail(mode, moves)));
            return Optional.empty();
        });
    }

    private CoverBuilder newCover(Rung rung, Reads reads, boolean withExits) {
        CoverBuilder builder = cluster.newGame(rung, reads, time);
        if (effort.hasLemmas() && (!cluster.isWholeLine(rung) || !reads.equals(Reads.NOTHING))) {
            cluster.progressProofs(null, time)
                    .provedFor(reads.stations(cluster.line, cluster.modes), effort)
                    .addSurePaths(builder, rung);
            if (withExits && rung.stations().equals(cluster.graph.freezing)) {
                cluster.runOutProofs(time, effort).addSurePaths(builder);
            }
        }
        if (withExits) {
            builder.have(CoverBuilder.Switches.WITH_EXITS);
        }
        return builder;
    }

    private List<Fires> substitutesFor(Fires steps) {
        return substitutes
                .computeIfAbsent(
                        steps,
                        _ -> Suppliers.memoize(() -> new Reads(List.of(), List.of(steps))
                                .stations(cluster.line, cluster.modes).stream()
                                        .boxed()
                                        .flatMap(station -> winningInputs(station, steps).stream())
                                        .toList()))
                .get();
    }

    /** Returns a station's inputs, each in the modes where the station can lead it on to one of some steps. */
    private List<Fires> winningInputs(int station, Fires steps) {
        List<Fires> inputs = cluster.boundaries.get(station).inputs();
        Rung rung = alone(station);
        CoverBuilder builder = cluster.newCover(rung, Reads.NOTHING);
        builder.timeDivergesIn(time::timeDiverges);
        List<Integer> goal = List.of(builder.signal(steps).orElseThrow());
        List<PathQuery.Asked> asked = inputs.stream()
                .map(input -> new PathQuery.Asked(
                        new PathFormula.CanReachAfter(builder.signal(input).orElseThrow(), goal), false))
                .toList();
        Cover cover = builder.build();
        Optional<PathQuery.Proofs> proofs = cluster.ask(cover, new PathQuery(asked, rung.mostZones()), rung);
        return proofs.stream()
                .flatMap(known -> IntStream.range(0, inputs.size())
                        .mapToObj(input -> inputs.get(input)
                                .onlyIn(cover.lineModesOf(known.everywhere().get(input))::get)))
                .filter(winning -> !winning.isEmpty())
                .toList();
    }
}
