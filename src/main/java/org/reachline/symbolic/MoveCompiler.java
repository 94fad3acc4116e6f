package org.reachline.symbolic;

import static java.util.Objects.requireNonNull;
import static org.reachline.clocks.Sets.EMPTY;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.ClockSets;
import org.reachline.model.Invariant;
import org.reachline.model.Switch;
import org.reachline.semantics.ClockGuard;
import org.reachline.semantics.Net;
import org.reachline.semantics.Nets;
import org.reachline.semantics.StepRelation;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;

/**
 * Works out the moves of a marking, once for all its clock values. One thread uses it at a time.
 *
 * <p>A list of moves is a {@link Timing}, how many switches are open, how many of those lead out of the task, and then
 * an {@link Action} and a {@link Label} for each move, all by their ids.
 */
final class MoveCompiler implements StepRelation.Visitor {
    static final int TIMING = 0;
    static final int OPEN_SWITCHES = 1;
    static final int EXITS = 2;
    static final int FIRST_MOVE = 3;

    private final ClockSets sets;
    private final MarkingKeys keys;
    private final Nets nets;
    private final Marking marking;
    private final ClockEffects effects;
    private final Instances<Label> labels;
    private final @Nullable StepRelation[] relations;
    private final int[][] switchesFrom;
    private final IntArrayList openSwitches = new IntArrayList();
    private IntArrayList moves = new IntArrayList();
    private @Nullable Timing timing;
    private int moments;

    MoveCompiler(ClockSets sets, MarkingKeys keys, Marking marking, ClockEffects effects, MemoryAccount memory) {
        this.sets = sets;
        this.keys = keys;
        this.marking = marking;
        this.effects = effects;
        nets = keys.nets();
        labels = new Instances<>(memory);
        relations = new StepRelation[nets.size()];
        switchesFrom = new int[nets.size()][];
        Arrays.setAll(switchesFrom, source -> Ints.toArray(nets.switchesFrom(source)));
    }

    Label label(int id) {
        return labels.get(id);
    }

    /** Tells of each goal that the loaded marking meets whatever its clocks. */
    void findGoals(Consumer<Goal> met) {
        int configuration = marking.configuration;
        List<Invariant> invariants = nets.get(configuration).configuration().invariants();
        for (int index = 0; index < invariants.size(); index++) {
            if (!invariants.get(index).formula().holds(marking.tokens)) {
                met.accept(new Goal(Goal.Kind.INVARIANT, configuration, index));
            }
        }
        for (int index : switchesFrom[configuration]) {
            Switch change = nets.switchAt(index);
            if (change.target() == Switch.OUTSIDE && change.guard().holds(marking.tokens)) {
                met.accept(new Goal(Goal.Kind.EXIT, configuration, index));
            }
        }
    }

    /**
     * Replaces the contents of a list by the moves of the loaded marking. Under concurrent firing, which has too many,
     * they are only those that some state of the set can take.
     */
    void compile(Layout layout, int set, IntArrayList into) {
        Net net = nets.get(marking.configuration);
        StepRelation steps = relations[marking.configuration];
        if (steps == null) {
            steps = new StepRelation(net, this);
            relations[marking.configuration] = steps;
        }
        steps.open(marking.tokens, marking.marked, marking.markedCount);
        int exits = findOpenSwitches();
        boolean everyMoment = false;
        for (int index = 0; index < openSwitches.size(); index++) {
            everyMoment |= keepsClock(openSwitches.getInt(index));
        }
        boolean instant = steps.urgent() || nets.isUrgent(marking.configuration, marking.tokens);
        Timing own = instant ? effects.instant(layout) : effects.waiting(layout, steps, everyMoment);
        timing = own;
        moments = net.concurrent() ? own.moments(set) : EMPTY;
        moves = into;
        moves.clear();
        moves.add(own.id);
        moves.add(exits + openSwitches.size());
        moves.add(exits);
        steps.visitSteps();
        for (int index = 0; index < openSwitches.size(); index++) {
            Label.Reconfiguration change = reconfiguration(openSwitches.getInt(index));
            add(
                    effects.ofSwitch(keepsClock(openSwitches.getInt(index)) ? own : effects.instant(layout), change),
                    change);
        }
    }

    @Override
    public boolean wants(ClockGuard guard, int wanted) {
        if (wanted == guard.size()) {
            return true;
        }
        Action test = effects.ofGuard(requireNonNull(timing), guard, wanted);
        return test.guard != null && sets.meets(moments, test.restriction);
    }

    @Override
    public void step(ClockGuard guard, int[] transitions, int count) {
        int configuration = marking.configuration;
        labels.beginKey();
        labels.write(configuration);
        for (int index = 0; index < count; index++) {
            labels.write(transitions[index]);
        }
        Label step = labels.find();
        if (step == null) {
            step = labels.add(Label.Step.of(labels.nextId(), keys, configuration, Arrays.copyOf(transitions, count)));
        }
        int known = nets.get(configuration).concurrent() ? guard.size() : 0;
        add(effects.ofStep(requireNonNull(timing), guard, known, (Label.Step) step), step);
    }

    private void add(Action action, Label label) {
        if (action.guard != null) {
            moves.add(action.id);
            moves.add(label.id());
        }
    }

    /** Lists the open switches inside the task, and returns how many others are open. */
    private int findOpenSwitches() {
        openSwitches.clear();
        int exits = 0;
        for (int index : switchesFrom[marking.configuration]) {
            Switch change = nets.switchAt(index);
            if (change.guard().holds(marking.tokens)) {
                if (change.target() == Switch.OUTSIDE) {
                    exits++;
                } else {
                    openSwitches.add(index);
                }
            }
        }
        return exits;
    }

    private boolean keepsClock(int switchIndex) {
        Net net = nets.get(marking.configuration);
        for (Switch.KeptPlace place : nets.switchAt(switchIndex).kept()) {
            if (place.keepsClock() && marking.tokens[place.source()] > 0 && net.stop(place.source()) > 0) {
                return true;
            }
        }
        return false;
    }

    private Label.Reconfiguration reconfiguration(int switchIndex) {
        labels.beginKey();
        labels.write(-1 - switchIndex);
        Label known = labels.find();
        return (Label.Reconfiguration)
                (known != null
                        ? known
                        : labels.add(Label.Reconfiguration.of(labels.nextId(), keys, nets.switchAt(switchIndex))));
    }
}
