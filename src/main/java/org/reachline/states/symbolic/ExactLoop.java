package org.reachline.states.symbolic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;

/**
 * A cycle of transitions that runs by itself with no tolerance, such as a PLC's scan. Each turn shifts all other clocks by exactly its period, so
 * their zones do not merge, and a search costs more the shorter the period is.
 *
 * @param place the name of one of its places
 */
public record ExactLoop(String place, long period) {
    /** Returns the loop with the shortest period. It goes by the nets' structure, so the loop may never be entered. */
    public static Optional<ExactLoop> shortestOf(Nets nets) {
        return IntStream.range(0, nets.size())
                .mapToObj(nets::get)
                .flatMap(net -> loopsOf(net).stream())
                .min(Comparator.comparingLong(ExactLoop::period));
    }

    /** Returns what a user can do about a model whose count has met a limit, if a loop that is short beside its timers is the likely cause. */
    public static Optional<String> adviceFor(Model model) {
        Nets nets = new Nets(Task.of(model));
        return shortestOf(nets)
                .filter(_ -> ClockSetKind.hasLongTimers(nets))
                .map(loop ->
                        "%s repeats after exactly %s, which is costly beside long timers: give it a tolerance, or write anytime"
                                .formatted(loop.place(), model.time(loop.period())));
    }

    static List<ExactLoop> loopsOf(IndexedNet net) {
        // For each place, the least delay after which a transition surely takes its token, and where that goes.
        long[] delays = new long[net.placeCount()];
        int[] next = new int[net.placeCount()];
        Arrays.fill(next, -1);
        List<Transition> sure = IntStream.of(net.spontaneous())
                .filter(index -> isSure(net, index))
                .mapToObj(net::transition)
                .toList();
        BitSet left = new BitSet();
        sure.forEach(transition -> left.set(transition.takes().getFirst().place()));
        for (Transition transition : sure) {
            Take take = transition.takes().getFirst();
            int target = transition.puts().stream()
                    .mapToInt(Transition.Put::place)
                    .filter(left::get)
                    .findFirst()
                    .orElse(-1);
            if (target >= 0 && (next[take.place()] < 0 || take.earliest() < delays[take.place()])) {
                next[take.place()] = target;
                delays[take.place()] = take.earliest();
            }
        }
        List<ExactLoop> loops = new ArrayList<>();
        int[] reachedFrom = new int[next.length];
        for (int start = 0; start < next.length; start++) {
            int place = start;
            for (; place >= 0 && reachedFrom[place] == 0; place = next[place]) {
                reachedFrom[place] = start + 1;
            }
            if (place >= 0 && reachedFrom[place] == start + 1) {
                long period = delays[place];
                for (int other = next[place]; other != place; other = next[other]) {
                    period += delays[other];
                }
                if (period > 0) {
                    loops.add(new ExactLoop(
                            net.configuration().places().get(place).name(), period));
                }
            }
        }
        return loops;
    }

    /** Whether a spontaneous transition asks only for one token, and takes that at one exact time. */
    private static boolean isSure(IndexedNet net, int index) {
        Transition transition = net.transition(index);
        if (transition.anytime()
                || !transition.guard().isEmpty()
                || transition.takes().size() != 1) {
            return false;
        }
        Take take = transition.takes().getFirst();
        return take.weight() == 1 && (!net.lingers(index) || take.earliest() == take.latest());
    }
}
