package org.reachline.check.export;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.Stepper;
import org.reachline.semantics.step.Switcher;

/** Finds the labelled edges of packed states. One thread uses it at a time. */
final class BlockMaker {
    private static final int MOST_CACHED_LABELS = 20_000;
    /** A block ends once it has this size, also in the middle of a state, which can have billions of edges. */
    private static final long MOST_BLOCK_BYTES = 4 << 20;

    private static final int BYTES_AN_EDGE = 64;

    private final Nets nets;
    private final Model model;
    private final GraphWriter writer;
    private final StateCodec codec;
    private final Stepper[] steppers;
    private final Map<LabelKey, String> cachedLabels = new HashMap<>();
    private long cachedCharacters;

    private record LabelKey(int configuration, Move move) {}

    BlockMaker(Nets nets, GraphWriter writer) {
        this.nets = nets;
        this.writer = writer;
        model = nets.task().model();
        codec = new StateCodec(model);
        steppers = new Stepper[nets.size()];
        Arrays.setAll(steppers, configuration -> new Stepper(nets.get(configuration)));
    }

    /** Returns the one block of some states, or nothing if they need several. */
    Optional<GraphBlock> make(int firstState, Codes states) {
        Series series = new Series(firstState, _ -> false);
        return series.addAll(states) ? Optional.of(series.take()) : Optional.empty();
    }

    /** Gives the blocks of some states one by one. */
    void makeEach(int firstState, Codes states, Consumer<GraphBlock> then) {
        Series series = new Series(firstState, block -> {
            then.accept(block);
            return true;
        });
        series.addAll(states);
        then.accept(series.take());
    }

    /** The blocks of some states. */
    private final class Series {
        private final Predicate<GraphBlock> onFull;
        private final List<String> stateTexts = new ArrayList<>();
        private final IntArrayList edgeEnds = new IntArrayList();
        private List<String> labels = new ArrayList<>();
        private Codes targets = new Codes();
        private long characters;
        private int number;
        private boolean hasEdge;
        private boolean goesOn = true;

        /** {@code onFull} gets every block but the last, and returns whether to go on. */
        Series(int firstState, Predicate<GraphBlock> onFull) {
            this.onFull = onFull;
            number = firstState - 1;
        }

        boolean addAll(Codes states) {
            for (int index = 0; index < states.size() && makeRoom(); index++) {
                State state = codec.unpack(states, index);
                number++;
                hasEdge = false;
                addSwitches(state, addSteps(state));
                if (!hasEdge) {
                    begin(writer.state(number, state, true));
                }
            }
            return goesOn;
        }

        private long addSteps(State state) {
            Stepper stepper = steppers[state.configuration()];
            State target = new State(
                    state.configuration(),
                    state.marking().clone(),
                    state.clocks().clone());
            return stepper.visitSteps(
                    state, nets.isUrgent(state.configuration(), state.marking()), (wait, transitions, count) -> {
                        stepper.fire(state, wait, transitions, count, target);
                        int[] step = Arrays.copyOf(transitions, count);
                        Arrays.sort(step);
                        return add(state, new Move.Fire(wait, Ints.asList(step)), target);
                    });
        }

        private void addSwitches(State state, long horizon) {
            for (int index : nets.switchesFrom(state.configuration())) {
                if (nets.switchAt(index).guard().holds(state.marking())) {
                    Switcher switcher = nets.switcher(index);
                    long lastWait = switcher.lastWait(state, horizon);
                    for (long wait = 0; wait <= lastWait && goesOn; wait++) {
                        add(state, new Move.Reconfigure(wait, index), switcher.take(state, wait));
                    }
                }
            }
        }

        private boolean add(State source, Move move, State target) {
            if (!hasEdge) {
                hasEdge = true;
                begin(writer.state(number, source, false));
            } else if (!makeRoom()) {
                return false;
            } else if (stateTexts.isEmpty()) {
                begin("");
            }
            labels.add(cachedLabel(new LabelKey(source.configuration(), move)));
            characters += labels.getLast().length() + BYTES_AN_EDGE;
            codec.pack(target, targets);
            edgeEnds.set(edgeEnds.size() - 1, labels.size());
            return goesOn;
        }

        private void begin(String stateText) {
            stateTexts.add(stateText);
            edgeEnds.add(labels.size());
            characters += stateText.length();
        }

        private boolean makeRoom() {
            if (goesOn && characters + targets.bytes() >= MOST_BLOCK_BYTES) {
                goesOn = onFull.test(take());
            }
            return goesOn;
        }

        GraphBlock take() {
            GraphBlock block = new GraphBlock(
                    number + 1 - stateTexts.size(),
                    List.copyOf(stateTexts),
                    edgeEnds.toIntArray(),
                    labels,
                    targets,
                    characters + targets.bytes());
            stateTexts.clear();
            edgeEnds.clear();
            labels = new ArrayList<>();
            targets = new Codes();
            characters = 0;
            return block;
        }
    }

    private String cachedLabel(LabelKey key) {
        if (cachedLabels.size() == MOST_CACHED_LABELS || cachedCharacters > MOST_BLOCK_BYTES) {
            cachedLabels.clear();
            cachedCharacters = 0;
        }
        return cachedLabels.computeIfAbsent(key, _ -> {
            String label = label(key);
            cachedCharacters += label.length();
            return label;
        });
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
