package org.reachline.property;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Edge;

/**
 * The longest or the shortest waits for a response, from each state, and the traces that take as long.
 *
 * @param waiting the set in which the stays lie
 * @param moves those that continue a wait
 */
record WaitTimes(ReachableSets sets, ReachableSets.Stays stays, boolean longest, int waiting, MoveFilter moves) {
    /** Returns states whose longest wait is at least, or whose shortest is at most, some time: all in which a trigger's waits begin. */
    int meeting(long time, Trigger trigger, SetAlgebra maker) {
        int beginnings = trigger.beginnings();
        return maker.define(set -> stays.computeMeeting(set, time, beginnings));
    }

    /** Goes on from a state that is {@link #meeting} a time: until the waits add up to it, or else up to the response. */
    void show(long time, TraceBuilder trace) {
        boolean goesOn = trace.endsIn(waiting);
        for (long left = time; longest ? left > 0 : goesOn; ) {
            long wanted = left;
            Set<Edge> answering = new HashSet<>();
            Edge last = trace.takeUntil(
                    (source, test) -> stays.anyCandidate(trace.interpreter(), source, wanted, test),
                    (source, edges) -> keeping(wanted, source, edges, answering),
                    (_, edge) -> edge.move().delay() > 0 || answering.contains(edge));
            left -= last.move().delay();
            goesOn = !answering.contains(last);
        }
    }

    /** Returns the edges after which a time can still be met, and notes those of them that bring the response. */
    private List<Edge> keeping(long time, State source, List<Edge> edges, Set<Edge> answering) {
        List<State> targets = Lists.transform(edges, Edge::target);
        long[] rest = stays.from(targets);
        BitSet stillWaiting = longest ? new BitSet() : sets.members(waiting, targets);
        List<Edge> keeping = new ArrayList<>();
        answering.clear();
        for (int index = 0; index < rest.length; index++) {
            Edge edge = edges.get(index);
            boolean continues = moves.takes(source.configuration(), edge.move());
            long whole = LongMath.saturatedAdd(edge.move().delay(), continues ? rest[index] : 0);
            if ((continues || edge.move() instanceof Move.Fire) && (longest ? whole >= time : whole <= time)) {
                keeping.add(edge);
                if (!longest && !(continues && stillWaiting.get(index))) {
                    answering.add(edge);
                }
            }
        }
        return keeping;
    }
}
