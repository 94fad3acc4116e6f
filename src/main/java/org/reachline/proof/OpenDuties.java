package org.reachline.proof;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.IdleTransitions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.language.text.Allowance;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;

/** Knows which {@link SafetyDuty}s a board needs, and posts what follows from those that are proved. Thread-safe. */
final class OpenDuties {
    private final Board board;
    private final StationLine line;
    private final SetMultimap<Question, SafetyDuty> needs = LinkedHashMultimap.create();
    private final SetMultimap<SafetyDuty, Question> neededBy = LinkedHashMultimap.create();

    /** That a switch never opens, for each one into a mode that no run has entered. */
    private final Map<LineSwitch, List<SafetyDuty>> closings = new HashMap<>();

    /** For the stations whose arcs do not show that they are bounded. */
    private final List<SafetyDuty> bounds = new ArrayList<>();

    /** That a transition never fires, if no run has fired it and the model denies that warning. */
    private final Map<SafetyDuty, Fires> idle = new LinkedHashMap<>();

    /** With the words for how. */
    private final Map<SafetyDuty, String> proved = new ConcurrentHashMap<>();

    OpenDuties(Board board, StationLine line) {
        this.board = board;
        this.line = line;
        SafetyDuties duties = new SafetyDuties(board.questions(), line);
        for (Question question : board.open()) {
            if (board.matters(question)) {
                duties.of(question).ifPresent(all -> add(question, all));
            }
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
        if (board.questions().denies(Allowance.NEVER_FIRES)) {
            IdleTransitions transitions = new IdleTransitions(board);
            transitions.inDoubt().forEach(one -> addIdle(new Fires(transitions.indexesOf(one))));
        }
    }

    private void add(Question question, List<SafetyDuty> duties) {
        needs.putAll(question, duties);
        duties.forEach(duty -> neededBy.put(duty, question));
        if (duties.isEmpty()) {
            board.pass(question, new Ruling.Passed(TimeProofs.BY_STRUCTURE));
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

    private void addIdle(Fires transition) {
        IntStream.range(0, line.modes().size())
                .filter(mode -> !transition.transitions().get(mode).isEmpty())
                .forEach(mode -> idle.put(
                        new SafetyDuty(mode, new SafetyDuty.Taken(transition, line.noTransitions())), transition));
    }

    /** Returns those of some modes that are open, and worth an effort. */
    List<SafetyDuty> wantedIn(List<Integer> modes, Effort effort) {
        return Stream.of(neededBy.keySet(), idle.keySet(), bounds)
                .flatMap(some -> some.stream().filter(duty -> modes.contains(duty.mode()) && isWanted(duty, effort)))
                .distinct()
                .toList();
    }

    /** Only the first effort is spent on mere warnings. An invariant that is not judged is still a lemma. */
    boolean isWanted(SafetyDuty duty, Effort effort) {
        return !proved.containsKey(duty)
                && (duty.subject() instanceof SafetyDuty.Bounded
                        || (idle.containsKey(duty) && !hasFired(idle.get(duty)))
                        || neededBy.get(duty).stream()
                                .anyMatch(question -> board.matters(question)
                                        && (effort == Effort.SLICES
                                                || question instanceof Question.InvariantHolds
                                                || board.questions().isRequired(question))));
    }

    private boolean hasFired(Fires transition) {
        return IntStream.range(0, line.modes().size())
                .anyMatch(mode -> transition.transitions().get(mode).stream().anyMatch(board.fired(mode)::get));
    }

    Errand errandFor(List<SafetyDuty> duties, Effort effort) {
        return new Errand(
                board,
                duties.stream().flatMap(duty -> neededBy.get(duty).stream()).toList(),
                effort);
    }

    void post(SafetyDuty duty, String words) {
        proved.put(duty, words);
        if (duty.subject() instanceof SafetyDuty.Bounded(int station)) {
            board.provedBounded(duty.mode(), line.placesOf(station, duty.mode()));
        }
        Fires resting = idle.get(duty);
        if (resting != null) {
            BitSet transitions = new BitSet();
            resting.transitions().get(duty.mode()).forEach(transitions::set);
            board.provedNeverToFire(duty.mode(), transitions);
        }
        for (Question question : neededBy.get(duty)) {
            if (needs.containsKey(question) && proved.keySet().containsAll(needs.get(question))) {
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
