package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import java.util.List;
import org.reachline.platform.concurrent.Interruption;

/** Counts as {@link MomentCounter} does, but member by member, in a time that does not depend on the waits. */
final class MemberCounter {
    private static final int VALUES_PER_POLL = 64;

    private MemberCounter() {}

    /** Counts the waits from {@code shortest} to {@code longest}. The set is not empty. */
    static long count(NodeStore store, int set, MomentQuery query, long shortest, long longest) {
        if (query.level.absent()) {
            return countBelow(store, 0, set, query, shortest, longest);
        }
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        long total = 0;
        long value = 0;
        for (int index = first(address), limit = limit(words, address); index < limit; index++) {
            long entry = words[index];
            for (; child(entry) != EMPTY && value < end(entry); value++) {
                if (value % VALUES_PER_POLL == VALUES_PER_POLL - 1) {
                    Interruption.poll();
                }
                total = Math.addExact(total, countBelow(store, value, child(entry), query, shortest, longest));
            }
            value = end(entry);
        }
        return total;
    }

    private static long countBelow(
            NodeStore store, long value, int set, MomentQuery query, long shortest, long longest) {
        Interval guard = query.level.guard();
        long from = Math.max(shortest, guard.low() - value);
        long to = Math.min(longest, untilDue(query.level.due(), value));
        to = guard.high() == INFINITY ? to : Math.min(to, guard.high() - value);
        if (from > to) {
            return 0;
        }
        MomentQuery.Branch branch = query.branch(value);
        to = Math.min(to, branch.longestWait());
        MomentQuery below = branch.below();
        return from > to ? 0 : below == null ? to - from + 1 : count(store, set, below, from, to);
    }

    private static long untilDue(List<Interval> due, long value) {
        for (int index = 0; index < due.size(); index++) {
            if (due.get(index).high() >= value) {
                return Math.max(0, due.get(index).low() - value);
            }
        }
        return INFINITY;
    }
}
