package org.reachline.check.deciding;

import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.ClockSetKind;

/** Guesses from a model's form whether a count may answer sooner than the deciders. A wrong guess costs time, and no verdict. */
public final class QuickCounts {
    /** About one mode of a line with three stations. */
    private static final int FEW_TRANSITIONS = 100;

    /** Clocks that count no further do not multiply the states much, so composition often answers however large the net is. */
    private static final long SHORT_DELAY = 20;

    /** Two seconds in milliseconds, or over three minutes in tenths. */
    private static final long LONG_DELAY = 2_000;

    private QuickCounts() {}

    /** Whether it looks like a line in milliseconds, whose count is often out of reach. A line of short timers with a few long waits does not. */
    public static boolean areUnlikely(Model model) {
        return !isSmall(model)
                && longestDelay(model) / TimeScale.of(model).unit() >= LONG_DELAY
                && ClockSetKind.hasLongTimers(new Nets(Task.of(model)));
    }

    public static boolean areLikely(Model model) {
        return isSmall(model) || longestDelay(model) / TimeScale.of(model).unit() <= SHORT_DELAY;
    }

    public static boolean isSmall(Model model) {
        return transitions(model).limit(FEW_TRANSITIONS + 1).count() <= FEW_TRANSITIONS;
    }

    private static long longestDelay(Model model) {
        return transitions(model)
                .flatMap(transition -> transition.takes().stream())
                .mapToLong(take -> take.hasDeadline() ? take.latest() : take.earliest())
                .max()
                .orElse(0);
    }

    private static Stream<Transition> transitions(Model model) {
        return model.configurations().stream().flatMap(net -> net.transitions().stream());
    }
}
