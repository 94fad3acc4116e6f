package org.reachline.states.symbolic;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.loop.FreeLoop;

/**
 * A {@link FreeLoop} with no tolerance. Each turn shifts all other clocks by exactly its period, so
 * their zones do not merge, and a search costs more the shorter the period is.
 *
 * @param place the name of the place with its longest delay
 */
public record ExactLoop(String place, long period) {
    /** Returns the loop with the shortest period. It goes by the nets' structure, so the loop may never be entered. */
    public static Optional<ExactLoop> shortestOf(Nets nets) {
        return IntStream.range(0, nets.size())
                .mapToObj(nets::get)
                .flatMap(net -> loopsOf(net).stream())
                .min(Comparator.comparingLong(ExactLoop::period));
    }

    /** Returns what a user can try on a model whose count has met a limit, if it has an exact loop beside long timers. That is one possible cause. */
    public static Optional<String> adviceFor(Model model) {
        Nets nets = new Nets(Task.of(model));
        return shortestOf(nets)
                .filter(_ -> ClockSetKind.hasLongTimers(nets))
                .map(loop ->
                        "%s repeats after exactly %s. Such a loop can be costly beside long timers, but this one's share was not measured: to find out, give it a tolerance, or write anytime"
                                .formatted(loop.place(), model.time(loop.period())));
    }

    static List<ExactLoop> loopsOf(IndexedNet net) {
        return FreeLoop.exactOf(net).stream()
                .map(loop -> new ExactLoop(
                        net.configuration()
                                .places()
                                .get(loop.places().getFirst())
                                .name(),
                        loop.period()))
                .toList();
    }
}
