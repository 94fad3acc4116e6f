package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Formula;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Proves invariants, required events and all else that is about single states and steps. Each condition that is proved becomes a lemma for
 * the others. Several clusters may be proved at once.
 */
final class SafetyProofs {
    private final Board board;
    private final StationLine line;
    private final SetMultimap<Question, SafetyDuty> needs = LinkedHashMultimap.create();
    private final SetMultimap<SafetyDuty, Question> neededBy = LinkedHashMultimap.create();
    /** That a switch never opens, for each one into a mode that no run has entered. */
    private final Map<LineSwitch, SafetyDuty> closings = new HashMap<>();
    /** With the words for how. */
    private final Map<SafetyDuty, String> proved = new ConcurrentHashMap<>();

    SafetyProofs(Board board, StationLine line) {
        this.board = board;
        this.line = line;
        SafetyDuties obligations = new SafetyDuties(board.questions(), line);
        for (Question question : board.open()) {
            obligations.of(question).ifPresent(all -> {
                needs.putAll(question, all);
                all.forEach(obligation -> neededBy.put(obligation, question));
                if (all.isEmpty()) {
                    board.pass(question, new Ruling.Passed(TimeProofs.BY_STRUCTURE));
                }
            });
        }
        for (LineSwitch change : line.switches()) {
            if (!board.isEntered(change.target())) {
                SafetyDuty closed = obligations.always(
                        change.source(), new Formula.Not(change.declared().guard()));
                closings.put(change, closed);
                neededBy.put(closed, new Question.NeverEntered(change.target()));
            }
        }
    }

    /** Goes on for as long as new lemmas help. Only the first effort is spent on mere warnings. */
    void prove(ModeCluster cluster, Effort effort) {
        for (boolean gaining = true; gaining; ) {
            gaining = false;
            Map<SafetyDuty.Subject, BitSet> homes = new HashMap<>();
            Map<BitSet, List<SafetyDuty>> byHome = neededBy.keySet().stream()
                    .filter(obligation -> cluster.modes.contains(obligation.mode()) && isWanted(obligation, effort))
                    .collect(groupingBy(
                            obligation -> homes.computeIfAbsent(
                                    obligation.subject(), subject -> subject.home(line, cluster.modes)),
                            LinkedHashMap::new,
                            toList()));
            for (Map.Entry<BitSet, List<SafetyDuty>> group : byHome.entrySet()) {
                List<SafetyDuty> left = group.getValue();
                for (Rung rung : cluster.rungs.all(group.getKey(), effort)) {
                    if (!left.isEmpty() && cluster.mayFit(SafetyQuery.class, rung)) {
                        gaining |= attempt(cluster, rung, left);
                        left.removeIf(proved::containsKey);
                    }
                }
            }
        }
    }

    private boolean isWanted(SafetyDuty obligation, Effort effort) {
        return !proved.containsKey(obligation)
                && neededBy.get(obligation).stream()
                        .anyMatch(question -> board.isOpen(question)
                                && (effort == Effort.SLICES || board.questions().isRequired(question)));
    }

    /** Returns whether it has added a lemma. */
    private boolean attempt(ModeCluster cluster, Rung rung, List<SafetyDuty> obligations) {
        List<SafetyDuty.Subject> subjects =
                obligations.stream().map(SafetyDuty::subject).distinct().toList();
        CoverBuilder builder = cluster.newCover(
                rung,
                Reads.allOf(subjects.stream().map(SafetyDuty.Subject::reads).toList()));
        Map<SafetyDuty.Subject, SafetyQuery.Check> patterns = new HashMap<>();
        subjects.forEach(subject -> patterns.put(subject, checkOf(subject, builder)));
        Cover cover = builder.build();
        Map<SafetyQuery.Check, List<SafetyDuty>> byCheck = obligations.stream()
                .collect(groupingBy(
                        obligation -> requireNonNull(patterns.get(obligation.subject()))
                                .in(cover.modeOf(obligation.mode())),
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
        boolean newLemma = false;
        for (SafetyDuty obligation : passing) {
            post(obligation, rung.words());
            if (obligation.subject() instanceof SafetyDuty.Always always) {
                cluster.lemmas = cluster.lemmas.withInvariant(obligation.mode(), always.condition());
                newLemma = true;
            }
        }
        return newLemma;
    }

    private static SafetyQuery.Check checkOf(SafetyDuty.Subject subject, CoverBuilder builder) {
        return switch (subject) {
            case SafetyDuty.Always always ->
                new SafetyQuery.Check(NONE, builder.fact(_ -> always.condition(), false), NONE, NONE);
            case SafetyDuty.Taken taken ->
                new SafetyQuery.Check(
                        NONE,
                        NONE,
                        builder.signal(taken.sending()).orElseThrow(),
                        builder.signal(taken.taking()).orElseThrow());
        };
    }

    private void post(SafetyDuty obligation, String words) {
        proved.put(obligation, words);
        for (Question question : neededBy.get(obligation)) {
            if (needs.containsKey(question) && needs.get(question).stream().allMatch(proved::containsKey)) {
                board.pass(question, new Ruling.Passed(words));
            }
        }
    }

    /** Posts the modes to which only switches lead that never open. */
    void postUnenteredModes() {
        BitSet mayBeEntered = new BitSet();
        Traverser.<Integer>forGraph(mode -> line.switchesFrom(mode).stream()
                        .filter(change -> !closings.containsKey(change) || !proved.containsKey(closings.get(change)))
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
