package org.reachline.testing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.KeepLoss;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/** Decides all but the properties of a small model, by listing its states with the plain interpreter. */
public final class ListingDecider implements Decider {
    public static final String HOW = "a list of all states";

    @Override
    public void decide(Board board, Resources resources) {
        Model model = board.questions().model();
        Interpreter interpreter = new Interpreter(model);
        Map<State, List<Move>> paths = new HashMap<>(Map.of(interpreter.initial(), List.of()));
        for (Queue<State> waiting = new ArrayDeque<>(paths.keySet()); !waiting.isEmpty(); ) {
            Interruption.poll();
            State state = waiting.remove();
            List<Move> path = requireNonNull(paths.get(state));
            board.sawEntered(state.configuration());
            for (Question question : board.open()) {
                if (question instanceof Question.Local local
                        && local.configuration() == state.configuration()
                        && breaks(interpreter, state, local)) {
                    board.fail(question, new Ruling.Failed(HOW, path));
                }
            }
            for (Edge edge : interpreter.edges(state)) {
                if (edge.move() instanceof Move.Fire step) {
                    BitSet fired = new BitSet();
                    step.transitions().forEach(fired::set);
                    board.sawFire(state.configuration(), fired);
                }
                if (!paths.containsKey(edge.target())) {
                    paths.put(
                            edge.target(),
                            Stream.concat(path.stream(), Stream.of(edge.move())).toList());
                    waiting.add(edge.target());
                }
            }
        }
        passTheRest(board);
    }

    private static boolean breaks(Interpreter interpreter, State state, Question.Local question) {
        Model model = interpreter.model();
        return switch (question) {
            case Question.InvariantHolds(int _, int index) ->
                interpreter.violated(state).contains(index);
            case Question.NoDeadlock _ -> interpreter.isDeadlock(state);
            case Question.NoStandstill _ -> new StandstillSearch(model, interpreter).isStandstill(state);
            case Question.NoTimeLock _ -> new TimeLockSearch(model, interpreter).isTimeLock(state);
            case Question.NoKeepLoss(KeepLoss loss) -> loss.occursIn(state);
            case Question.NothingToKeep keep -> !keep.harmless().holds(state.marking());
            default -> false;
        };
    }

    private static void passTheRest(Board board) {
        for (Question question : board.open()) {
            if (question instanceof Question.Local
                    && !(question instanceof Question.NoLostEvent
                            || question instanceof Question.NoSwitchOnlyState
                            || question instanceof Question.NoZeroTimeCycle)) {
                board.pass(question, new Ruling.Passed(HOW));
            }
        }
        List<Configuration> nets = board.questions().model().configurations();
        for (int index = 0; index < nets.size(); index++) {
            BitSet unfired = board.fired(index);
            unfired.flip(0, nets.get(index).transitions().size());
            board.provedNeverToFire(index, unfired);
        }
    }
}
