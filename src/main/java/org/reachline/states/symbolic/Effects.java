package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.Arrays;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.states.clocks.Interval;

/** Numbers the {@link Effect}s, and the sets of transitions that are steps. One thread uses it at a time. */
final class Effects {
    /** The effect of a step that has no guard, and changes no timed place. */
    static final int UNTIMED = 1;

    private static final ClockGuard NO_GUARD = new ClockGuard();

    // What the parts of an effect take of the heap. A wide step has thousands.
    private static final long WINDOW_BYTES = 64;
    private static final long RESET_BYTES = 24;

    private final MemoryAccount memory;
    private final Instances<Effect> effects;
    private final Instances<int[]> steps;
    private final InstanceKey key = new InstanceKey();

    Effects(MemoryAccount memory) {
        this.memory = memory;
        effects = new Instances<>(memory);
        steps = new Instances<>(memory);
        ofStep(NO_GUARD, List.of());
    }

    Effect get(int id) {
        return effects.get(id);
    }

    int ofStep(ClockGuard guard, List<Effect.Reset> resets) {
        return intern(Effect.Kind.STEP, 0, guard, resets);
    }

    int ofSwitch(int index) {
        return intern(Effect.Kind.SWITCH, index, NO_GUARD, List.of());
    }

    int ofTest(ClockGuard guard) {
        return intern(Effect.Kind.TEST, 0, guard, List.of());
    }

    /** Returns the positive number of the first {@code count} transitions. */
    int numberOfStep(int[] transitions, int count) {
        return steps.intern(new InstanceKey(transitions, count), _ -> {
            memory.take((long) Integer.BYTES * count);
            return Arrays.copyOf(transitions, count);
        });
    }

    /** Callers do not change the array. */
    int[] transitionsOf(int step) {
        return steps.get(step);
    }

    private int intern(Effect.Kind kind, int switchIndex, ClockGuard guard, List<Effect.Reset> resets) {
        key.clear();
        key.write(kind.code());
        key.write(switchIndex);
        key.write(guard.size());
        for (int index = 0; index < guard.size(); index++) {
            key.write(guard.place(index));
            key.write((int) guard.low(index));
            key.write((int) Math.min(guard.high(index), INFINITY));
        }
        for (Effect.Reset reset : resets) {
            key.write(reset.marked() ? reset.place() : ~reset.place());
        }
        return effects.intern(key, _ -> {
            memory.take(WINDOW_BYTES * guard.size() + RESET_BYTES * resets.size());
            Effect.Window[] windows = new Effect.Window[guard.size()];
            Arrays.setAll(
                    windows,
                    index -> new Effect.Window(
                            guard.place(index), new Interval(guard.low(index), Math.min(guard.high(index), INFINITY))));
            return new Effect(kind, switchIndex, windows, resets.toArray(Effect.Reset[]::new));
        });
    }
}
