package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.WaitRange;
import org.reachline.states.clocks.Interval;

/**
 * The states of a small set, each with the waits that its shape allows. It answers what a {@link Timing} and its {@link
 * ClockAction}s would, and needs neither. One thread uses it at a time.
 */
final class FewStates {
    private final TimingShape shape;
    private final IndexedNet net;
    private final List<Member> members = new ArrayList<>();

    /** Its clocks are by places. */
    private record Member(long[] clocks, StateWaits waits) {}

    FewStates(SingleStates singles, int set, TimingShape shape, IndexedNet net) {
        this.shape = shape;
        this.net = net;
        singles.allMatch(set, clocks -> members.add(memberOf(clocks)));
    }

    private Member memberOf(long[] values) {
        long[] clocks = new long[net.placeCount()];
        for (int clock = 0; clock < values.length; clock++) {
            clocks[shape.clocks[clock]] = values[clock];
        }
        return new Member(clocks, StateWaits.of(shape, net, clocks));
    }

    /** See {@link Timing#countStuck}. */
    long countStuck() {
        return members.stream().filter(member -> member.waits().stuck()).count();
    }

    /** See {@link Timing#countAtRest}. */
    long countAtRest() {
        return members.stream().filter(member -> member.waits().atRest()).count();
    }

    /** Returns how many edges with an effect leave the states. */
    long edges(Effect effect, ClockEffects<?, ?> effects) {
        long edges = 0;
        for (int index = 0; index < members.size(); index++) {
            edges += waitsOf(members.get(index), effect, effects).size();
        }
        return edges;
    }

    /**
     * Returns where those edges lead, or {@link SmallSets#DECLINED} if it cannot afford the values of so many clocks. There
     * is at least one edge.
     */
    int image(Effect effect, ClockEffects<?, ?> effects, SingleStates singles, LongPredicate affordable) {
        TargetClocks targets = effects.targetsOf(shape, effect);
        List<Interval> distinct = new ArrayList<>();
        long successors = 0;
        for (Member member : members) {
            Interval waits = waitsOf(member, effect, effects);
            distinct.add(waits.meet(new Interval(0, Math.max(waits.low(), untilStopped(member, targets)))));
            successors += distinct.getLast().size();
        }
        if (!affordable.test(successors * targets.stops().length + successors)) {
            return SmallSets.DECLINED;
        }
        IntArrayList sources = new IntArrayList();
        LongArrayList delays = new LongArrayList();
        for (int index = 0; index < members.size(); index++) {
            for (long wait = distinct.get(index).low();
                    wait <= distinct.get(index).high();
                    wait++) {
                sources.add(index);
                delays.add(wait);
            }
        }
        return singles.setOf(
                targets.stops(),
                (edge, clock) -> targets.places()[clock] == ClockAction.RESET
                        ? 0
                        : WaitRange.advance(
                                members.get(sources.getInt(edge)).clocks()[targets.places()[clock]],
                                delays.getLong(edge),
                                targets.stops()[clock]),
                sources.size());
    }

    private Interval waitsOf(Member member, Effect effect, ClockEffects<?, ?> effects) {
        if (effect.kind() == Effect.Kind.SWITCH) {
            return new Interval(
                    0, Math.min(member.waits().horizon(), untilStopped(member, effects.targetsOf(shape, effect))));
        }
        long shortest = 0;
        long longest = member.waits().lastWait();
        for (Effect.Window window : effect.guard()) {
            long clock = member.clocks()[window.place()];
            Interval values = window.interval();
            shortest = Math.max(shortest, values.low() - clock);
            longest = values.high() == INFINITY ? longest : Math.min(longest, values.high() - clock);
        }
        return new Interval(shortest, longest);
    }

    private static long untilStopped(Member member, TargetClocks targets) {
        long longest = 0;
        for (int clock = 0; clock < targets.places().length; clock++) {
            if (targets.places()[clock] != ClockAction.RESET) {
                longest = Math.max(longest, targets.stops()[clock] - member.clocks()[targets.places()[clock]]);
            }
        }
        return longest;
    }
}
