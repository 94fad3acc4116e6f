package org.reachline.decide;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.Replay;
import org.reachline.semantics.interpreter.SearchBudget;

/** Holds a failure against the plain interpreter. Use once, on one thread. */
final class FailureReplay {
    private final ModelQuestions questions;
    private final Model model;
    private final Interpreter interpreter;
    private final Ruling.Failed failure;

    FailureReplay(ModelQuestions questions, Interpreter interpreter, Ruling.Failed failure) {
        this.questions = questions;
        this.failure = failure;
        model = questions.model();
        this.interpreter = interpreter;
    }

    /** Throws {@link IllegalStateException} unless the moves are a run that shows the question to fail. */
    void verify(Question question) {
        switch (question) {
            case Question.InvariantHolds(int where, int index) -> reaches(Goal.Kind.INVARIANT, where, index);
            case Question.NoDeadlock(int where) -> reaches(Goal.Kind.DEADLOCK, where, 0);
            case Question.NoTimeLock(int where) -> reaches(Goal.Kind.TIME_LOCK, where, 0);
            case Question.NoStandstill(int where) -> {
                reaches(Goal.Kind.STANDSTILL, where, 0);
                checkState(mayMissAllEnds(endIn(where)), "the standstill leads only to planned ends");
            }
            case Question.NoLostEvent(RequiredEvent event) -> {
                var _ = endIn(event.configuration());
                checkState(
                        !failure.moves().isEmpty()
                                && event.isLostBy(
                                        event.configuration(), failure.moves().getLast()),
                        "the last step does not lose %s",
                        event.input());
            }
            case Question.NoKeepLoss keep -> breaks(keep.loss().harmless(), keep.configuration());
            case Question.NothingToKeep keep -> breaks(keep.harmless(), keep.configuration());
            case Question.NoSwitchOnlyState(int where) -> onlySwitchesLeave(endIn(where));
            case Question.NoZeroTimeCycle(int where) -> loopsInNoTime(endIn(where));
            case Question.PropertyHolds(int index) -> {
                String fault = new TraceCheck(interpreter, questions.claim(index), failure.trace(model)).fault(0);
                checkState(
                        fault == null,
                        "the trace of property %s does not replay: %s",
                        questions.properties().get(index).title(),
                        fault);
            }
            case Question.NeverEntered _, Question.NeverTriggered _ ->
                throw new IllegalArgumentException(question + " is refuted by a sighting");
        }
    }

    private void reaches(Goal.Kind kind, int configuration, int index) {
        new Witnesses(model, interpreter)
                .verify(new Witness(new Goal(kind, configuration, index), model.initial(), failure.moves()));
    }

    private boolean mayMissAllEnds(State state) {
        return IntStream.range(0, model.configurations().size()).noneMatch(questions::isPlannedEnd)
                || new EndSearch(interpreter, questions::isPlannedEnd, new SearchBudget(EndSearch.MOST_WORK))
                        .mayMissAllEnds(state);
    }

    private void breaks(Formula formula, int configuration) {
        checkState(!formula.holds(endIn(configuration).marking()), "the switch loses nothing in the last state");
    }

    private void onlySwitchesLeave(State end) {
        List<Move> ways = new ArrayList<>();
        interpreter.forEachEdge(end, edge -> ways.add(edge.move()));
        checkState(
                !ways.isEmpty()
                        && ways.stream()
                                .allMatch(move -> move instanceof Move.Reconfigure change
                                        && !model.switches()
                                                .get(change.switchIndex())
                                                .urgent()),
                "the last state is not one that only an optional switch can leave");
    }

    private void loopsInNoTime(State end) {
        List<Move> moves = failure.moves();
        int loop = failure.loop();
        checkState(
                loop >= 0
                        && loop < moves.size()
                        && end.equals(interpreter
                                .replay(interpreter.initial(), moves.subList(0, loop))
                                .end())
                        && moves.stream().skip(loop).allMatch(move -> move instanceof Move.Fire && move.delay() == 0),
                "the run does not end in a loop of steps that takes no time");
    }

    private State endIn(int configuration) {
        Replay replay = interpreter.replay(interpreter.initial(), failure.moves());
        checkState(
                replay.complete() && replay.end().configuration() == configuration,
                "a path into configuration %s does not replay",
                model.configurations().get(configuration).name());
        return replay.end();
    }
}
