package org.reachline.encoding;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.List;
import org.reachline.graph.StateGraph;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.task.Task;

/**
 * A coarser unit of time for a task whose timers are all multiples of it, as they are when written in milliseconds. If
 * no window lets a step wait, and no switch carries a clock, every wait is such a multiple too, and the graph is the same
 * in both units. Immutable.
 */
final class TimeScale {
    private final Task task;
    private final long unit;

    TimeScale(Task task) {
        this.task = task;
        long divisor = 0;
        boolean windows = task.model().rules().timing() == Rules.Timing.WINDOWS;
        for (Configuration configuration : task.model().configurations()) {
            for (Transition transition : configuration.transitions()) {
                for (Take take : transition.takes()) {
                    divisor = LongMath.gcd(divisor, take.earliest());
                    if (take.hasDeadline()) {
                        boolean lingers = windows && transition.spontaneous() && take.earliest() < take.latest();
                        divisor = lingers ? 1 : LongMath.gcd(divisor, take.latest());
                    }
                }
            }
        }
        unit = divisor <= 1 || carriesClocks(task.model()) ? 1 : divisor;
    }

    /** Returns the task in the coarse unit. */
    Task coarseTask() {
        if (unit == 1) {
            return task;
        }
        Model model = task.model();
        List<Configuration> configurations =
                model.configurations().stream().map(this::coarse).toList();
        return new Task(new Model(configurations, model.switches(), model.rules(), model.initial()), task.entries());
    }

    State coarse(State state) {
        long[] clocks = Arrays.stream(state.clocks())
                .map(clock -> Math.ceilDiv(clock, unit))
                .toArray();
        return new State(state.configuration(), state.marking(), clocks);
    }

    /** Returns the task's own graph, given that of the coarse task. */
    StateGraph fine(StateGraph coarse) {
        return unit == 1 ? coarse : new TranslatedGraph(coarse, this::fine);
    }

    private State fine(State state) {
        long[] clocks = task.model().configurations().get(state.configuration()).clockStops();
        Arrays.setAll(clocks, place -> Math.min(state.clocks()[place] * unit, clocks[place]));
        return new State(state.configuration(), state.marking(), clocks);
    }

    private static boolean carriesClocks(Model model) {
        return model.switches().stream().anyMatch(declaration -> {
            long[] stops = model.configurations().get(declaration.source()).clockStops();
            return declaration.kept().stream().anyMatch(place -> stops[place.source()] > 0);
        });
    }

    private Configuration coarse(Configuration fine) {
        List<Transition> transitions =
                fine.transitions().stream().map(this::coarse).toList();
        return new Configuration(
                fine.name(), fine.places(), transitions, fine.invariants(), fine.instances(), fine.location());
    }

    private Transition coarse(Transition fine) {
        List<Take> takes = fine.takes().stream()
                .map(take -> new Take(
                        take.place(),
                        take.weight(),
                        take.earliest() / unit,
                        take.hasDeadline() ? take.latest() / unit : Take.INFINITY))
                .toList();
        return new Transition(
                fine.name(),
                takes,
                fine.puts(),
                fine.tests(),
                fine.triggers(),
                fine.needsAllTriggers(),
                fine.location());
    }
}
