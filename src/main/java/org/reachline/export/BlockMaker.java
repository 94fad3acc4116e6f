package org.reachline.export;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.semantics.Nets;
import org.reachline.semantics.Stepper;
import org.reachline.semantics.Switcher;

/** Finds the labelled edges of packed states. One thread uses it at a time. */
final class BlockMaker {
    private static final int MOST_CACHED_LABELS = 20_000;

    private final Nets nets;
    private final Model model;
    private final GraphWriter writer;
    private final StateCodec codec;
    private final Stepper[] steppers;
    private final Map<LabelKey, String> cachedLabels = new HashMap<>();

    private record LabelKey(int configuration, Move move) {}

    BlockMaker(Nets nets, GraphWriter writer) {
        this.nets = nets;
        this.writer = writer;
        model = nets.task().model();
        codec = new StateCodec(model);
        steppers = new Stepper[nets.size()];
        Arrays.setAll(steppers, configuration -> new Stepper(nets.get(configuration)));
    }

    Block make(int firstState, Codes states) {
        Block block = new Block(firstState, new ArrayList<>(), new int[states.size()], new ArrayList<>(), new Codes());
        for (int index = 0; index < states.size(); index++) {
            State state = codec.unpack(states, index);
            int before = block.labels().size();
            long horizon = addSteps(state, block);
            addSwitches(state, horizon, block);
            block.edgeEnds()[index] = block.labels().size();
            block.stateTexts()
                    .add(writer.state(firstState + index, state, block.labels().size() == before));
        }
        return block;
    }

    private long addSteps(State state, Block block) {
        Stepper stepper = steppers[state.configuration()];
        State target = new State(
                state.configuration(), state.marking().clone(), state.clocks().clone());
        return stepper.visitSteps(
                state, nets.isUrgent(state.configuration(), state.marking()), (wait, transitions, count) -> {
                    stepper.fire(state, wait, transitions, count, target);
                    int[] step = Arrays.copyOf(transitions, count);
                    Arrays.sort(step);
                    add(state, new Move.Fire(wait, Ints.asList(step)), target, block);
                    return true;
                });
    }

    private void addSwitches(State state, long horizon, Block block) {
        for (int index : nets.switchesFrom(state.configuration())) {
            if (nets.switchAt(index).guard().holds(state.marking())) {
                Switcher switcher = nets.switcher(index);
                long lastWait = switcher.lastWait(state, horizon);
                for (long wait = 0; wait <= lastWait; wait++) {
                    add(state, new Move.Reconfigure(wait, index), switcher.take(state, wait), block);
                }
            }
        }
    }

    private void add(State source, Move move, State target, Block block) {
        if (cachedLabels.size() == MOST_CACHED_LABELS) {
            cachedLabels.clear();
        }
        block.labels().add(cachedLabels.computeIfAbsent(new LabelKey(source.configuration(), move), this::label));
        codec.pack(target, block.targets());
    }

    private String label(LabelKey key) {
        List<Transition> transitions =
                model.configurations().get(key.configuration()).transitions();
        String action = switch (key.move()) {
            case Move.Fire fire ->
                fire.transitions().stream()
                        .map(index -> transitions.get(index).name())
                        .sorted()
                        .collect(Collectors.joining(" ", "fire ", ""));
            case Move.Reconfigure change ->
                "switch " + nets.switchAt(change.switchIndex()).name();
        };
        return writer.quote("wait " + key.move().delay() + ", " + action);
    }
}
