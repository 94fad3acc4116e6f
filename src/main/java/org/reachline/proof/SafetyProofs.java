package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Formula;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Proves invariants, required events, bounds and all else that is about single states and steps. Each condition that is proved becomes a lemma for
 * the others. Several clusters may be proved at once.
 */
final class SafetyProofs {
    private final Board board;
    private final StationLine line;
    private final SetMultimap<Question, SafetyDuty> needs = LinkedHashMultimap.create();
    private final SetMultimap<SafetyDuty, Question> neededBy = LinkedHashMultimap.create();
    /** That a switch never opens, for each one into a mode that no run has entered. */
    private final Map<LineSwitch, List<SafetyDuty>> closings = new HashMap<>();
    /** For the stations whose arcs do not show that they are bounded. */
    private final List<SafetyDuty> bounds = new ArrayList<>();
    /** Those for which a real run has been sought that breaks them. */
    private final Set<SafetyDuty> sought = ConcurrentHashMap.newKeySet();
    /** With the words for how. */
    private final Map<SafetyDuty, String> proved = new ConcurrentHashMap<>();

    SafetyProofs(Board board, StationLine line) {
        this.board = board;
        this.line = line;
        SafetyDuties duties = new SafetyDuties(board.questions(), line);
        for (Question question : board.open()) {
            duties.of(question).ifPresent(all -> {
                needs.putAll(question, all);
                all.forEach(duty -> neededBy.put(duty, question));
                if (all.isEmpty()) {
                    board.pass(question, new Ruling.Passed(TimeProofs.BY_STRUCTURE));
                }
            });
        }
        IntStream.range(0, line.modes().size()).forEach(this::addBounds);
        for (LineSwitch change : line.switches()) {
            if (!board.isEntered(change.target())) {
                List<SafetyDuty> closed = duties.always(
                        change.source(), new Formula.Not(change.declared().guard()));
                closings.put(change, closed);
                closed.forEach(duty -> neededBy.put(duty, new Question.NeverEntered(change.target())));
            }
        }
    }

    private void addBounds(int mode) {
        for (int station : line.mode(mode).stations().stream().toArray()) {
            SafetyDuty duty = new SafetyDuty(mode, new SafetyDuty.Bounded(station));
            if (line.bounds().isBounded(line.stations().get(station))) {
                post(duty, TimeProofs.BY_STRUCTURE);
            } else {
                bounds.add(duty);
            }
        }
    }

    /** Goes on for as long as new lemmas help. Only the first effort is spent on mere warnings. */
    void prove(ModeCluster cluster, Effort effort) {
        List<SafetyDuty> wanted = Stream.concat(
                        neededBy.keySet().stream().filter(duty -> isWanted(duty, effort)), bounds.stream())
                .filter(duty -> cluster.modes.contains(duty.mode()))
                .toList();
        Map<SafetyDuty.Subject, BitSet> homes = new HashMap<>();
        Map<BitSet, List<SafetyDuty>> byHome = wanted.stream()
                .collect(groupingBy(
                        duty -> homes.computeIfAbsent(duty.subject(), subject -> subject.home(line, cluster.modes)),
                        LinkedHashMap::new,
                        toList()));
        for (Lemmas before = null; !cluster.lemmas.equals(before); ) {
            before = cluster.lemmas;
            byHome.forEach((home, duties) -> climb(cluster, cluster.rungs.slices(home, effort), duties));
            if (cluster.lemmas.equals(before)) {
                wanted.stream()
                        .collect(groupingBy(
                                duty -> duty.subject().reads().stations(line, cluster.modes),
                                LinkedHashMap::new,
                                toList()))
                        .forEach((named, duties) -> climb(cluster, cluster.rungs.slices(named, effort), duties));
            }
            if (cluster.lemmas.equals(before)) {
                byEachStation(wanted)
                        .forEach((station, duties) -> climb(cluster, cluster.rungs.slices(station, effort), duties));
            }
            if (cluster.lemmas.equals(before)) {
                climb(cluster, cluster.rungs.commonLines(effort), wanted);
            }
            if (cluster.lemmas.equals(before)) {
                byHome.forEach((home, duties) -> climb(cluster, cluster.rungs.lines(home, effort), duties));
            }
        }
    }

    /** Any of the stations of a wide clause may be the one that keeps it. A mere warning is not worth the search for that. */
    private Map<BitSet, List<SafetyDuty>> byEachStation(List<SafetyDuty> duties) {
        Map<BitSet, List<SafetyDuty>> byStation = new LinkedHashMap<>();
        for (SafetyDuty duty : duties) {
            if (duty.subject() instanceof SafetyDuty.Always clause && isOpen(duty) && isWanted(duty, Effort.LINE)) {
                BitSet read = clause.condition().readStations();
                if (read.cardinality() > Clauses.FEW_STATIONS) {
                    read.stream()
                            .forEach(station -> byStation
                                    .computeIfAbsent(StationGraph.only(station), _ -> new ArrayList<>())
                                    .add(duty));
                }
            }
        }
        return byStation;
    }

    /** An invariant that is not judged is still a lemma. */
    private boolean isWanted(SafetyDuty duty, Effort effort) {
        return neededBy.get(duty).stream()
                .anyMatch(question -> board.isOpen(question)
                        && (effort == Effort.SLICES
                                || question instanceof Question.InvariantHolds
                                || board.questions().isRequired(question)));
    }

    private boolean isOpen(SafetyDuty duty) {
        return !proved.containsKey(duty)
                && (duty.subject() instanceof SafetyDuty.Bounded || isWanted(duty, Effort.SLICES));
    }

    private void climb(ModeCluster cluster, List<Rung> rungs, List<SafetyDuty> duties) {
        for (Rung rung : rungs) {
            List<SafetyDuty> left = duties.stream().filter(this::isOpen).toList();
            if (!left.isEmpty() && cluster.mayFit(SafetyQuery.class, rung)) {
                attempt(cluster, rung, left);
            }
            if (cluster.canGuideRuns(rung) && cluster.mayFit(SafetyQuery.class, rung)) {
                left.forEach(duty -> seekBreaking(cluster, rung, duty));
            }
        }
    }

    private void attempt(ModeCluster cluster, Rung rung, List<SafetyDuty> duties) {
        List<SafetyDuty.Subject> subjects =
                duties.stream().map(SafetyDuty::subject).distinct().toList();
        CoverBuilder builder = cluster.newCover(
                rung,
                Reads.allOf(subjects.stream()
                        .flatMap(subject -> Stream.of(subject.reads(), subject.levels(cluster)))
                        .toList()));
        Map<SafetyDuty.Subject, SafetyQuery.Check> patterns = new HashMap<>();
        subjects.forEach(subject -> patterns.put(subject, checkOf(subject, builder)));
        Cover cover = builder.build();
        Map<SafetyQuery.Check, List<SafetyDuty>> byCheck = duties.stream()
                .collect(groupingBy(
                        duty -> requireNonNull(patterns.get(duty.subject())).in(cover.modeOf(duty.mode())),
                        LinkedHashMap::new,
                        toList()));
        List<List<SafetyDuty>> byIndex = List.copyOf(byCheck.values());
        List<SafetyDuty> passing = cluster
                .ask(cover, new SafetyQuery(List.copyOf(byCheck.keySet()), new BitSet(), false, rung.mostZones()), rung)
                .stream()
                .flatMap(doubts -> IntStream.range(0, byIndex.size())
                        .filter(index -> !doubts.checks().get(index))
                        .boxed())
                .flatMap(index -> byIndex.get(index).stream())
                .toList();
        for (SafetyDuty duty : passing) {
            if (!(duty.subject() instanceof SafetyDuty.Bounded(int station)) || builder.isExact(station)) {
                post(duty, rung.words());
            }
            if (duty.subject() instanceof SafetyDuty.Always always) {
                cluster.addInvariant(duty.mode(), always.condition());
            }
        }
    }

    /** Seeks a real run once for each duty that is still wanted. It may also show a mode to be entered, or a trigger to come. */
    private void seekBreaking(ModeCluster cluster, Rung rung, SafetyDuty duty) {
        if (!proved.containsKey(duty) && isWanted(duty, Effort.LINE) && sought.add(duty)) {
            cluster.refuter.seek(cluster, rung, duty.subject().reads(), builder -> {
                SafetyQuery.Check check = checkOf(duty.subject(), builder);
                return cover -> new SafetyQuery(
                        List.of(check.in(cover.modeOf(duty.mode()))), new BitSet(), false, rung.mostZones());
            });
        }
    }

    private static SafetyQuery.Check checkOf(SafetyDuty.Subject subject, CoverBuilder builder) {
        return switch (subject) {
            case SafetyDuty.Always always ->
                new SafetyQuery.Check(NONE, builder.fact(_ -> always.condition(), false), NONE, NONE);
            case SafetyDuty.Bounded _ -> new SafetyQuery.Check(NONE, NONE, NONE, NONE);
            case SafetyDuty.Taken taken ->
                new SafetyQuery.Check(
                        NONE,
                        NONE,
                        builder.signal(taken.sending()).orElseThrow(),
                        builder.signal(taken.taking()).orElseThrow());
        };
    }

    private void post(SafetyDuty duty, String words) {
        proved.put(duty, words);
        if (duty.subject() instanceof SafetyDuty.Bounded(int station)) {
            board.provedBounded(duty.mode(), line.placesOf(station, duty.mode()));
        }
        for (Question question : neededBy.get(duty)) {
            if (needs.containsKey(question) && needs.get(question).stream().allMatch(proved::containsKey)) {
                board.pass(question, new Ruling.Passed(words));
            }
        }
    }

    /** Posts the modes to which only switches lead that never open. */
    void postUnenteredModes() {
        BitSet mayBeEntered = new BitSet();
        Traverser.<Integer>forGraph(mode -> line.switchesFrom(mode).stream()
                        .filter(change -> !closings.containsKey(change)
                                || !proved.keySet().containsAll(closings.get(change)))
                        .map(LineSwitch::target)
                        .toList())
                .breadthFirst(line.model().initial())
                .forEach(mayBeEntered::set);
        IntStream.range(0, line.modes().size())
                .filter(mode -> !mayBeEntered.get(mode))
                .forEach(mode ->
                        board.pass(new Question.NeverEntered(mode), new Ruling.Passed("no switch to it opens")));
    }
}
