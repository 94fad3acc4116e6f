package org.reachline.states.zones;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * Counts the members of {@link ZoneSet}s, and the pairs of a member and a wait. It cuts each set into disjoint zones, and remembers those
 * for the latest sets. One thread uses it at a time.
 */
public final class ZoneCounts {
    private static final long MOST_MEMO_BYTES = 16 << 20;
    private static final int LIMIT_PER_MEMO_BYTE = 256;
    private static final int BYTES_PER_ENTRY = 96;

    private final MemoryAccount memory;
    private final long memoBytes;
    private final ZoneForm form;
    private final Waiting waiting;
    private final ZoneUnion done;
    private final Zone zone = new Zone();
    private final Map<ZoneSet, List<long[]>> pieces = new HashMap<>();
    private final Map<Start, Moments> moments = new HashMap<>();
    private final Map<Question, BigInteger> answers = new HashMap<>();
    private @Nullable PointCounter points;
    private long heldBytes;
    private long work;

    /**
     * Which moments of a wait count. The row after a set's own holds the wait.
     *
     * @param limits for each row. See {@link ZoneForm#forEachRunning}.
     * @param alwaysLimited whether the limits also bind the waits that a deadline ends
     */
    public record Choice(RowBounds guard, long[] limits, boolean alwaysLimited) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Choice that
                    && guard.equals(that.guard)
                    && Arrays.equals(limits, that.limits)
                    && alwaysLimited == that.alwaysLimited;
        }

        @Override
        public int hashCode() {
            return guard.hashCode() * 31 + Arrays.hashCode(limits);
        }
    }

    private record Start(ZoneSet set, Deadlines deadlines) {}

    private record Question(Start start, Choice choice) {}

    /** Disjoint zones of moments with their waits: of those that a deadline ends, and of the others. */
    private record Moments(List<long[]> ending, List<long[]> endless) {}

    ZoneCounts(ZoneForm form, MemoryAccount memory) {
        this.form = form;
        waiting = new Waiting(form);
        done = form.newUnion();
        this.memory = memory;
        memoBytes = Math.min(MOST_MEMO_BYTES, memory.limitBytes() / LIMIT_PER_MEMO_BYTE);
    }

    /** Returns a count, or {@link ClockSets#TOO_MANY}. */
    public static long saturated(BigInteger count) {
        return count.bitLength() < Long.SIZE ? count.longValue() : ClockSets.TOO_MANY;
    }

    long work() {
        return work + done.comparisons() + (points == null ? 0 : points.work());
    }

    BigInteger size(ZoneSet set) {
        BigInteger size = set.size;
        if (size == null) {
            size = BigInteger.ZERO;
            for (long[] piece : piecesOf(set)) {
                size = size.add(count(zone.load(piece, set.rows)));
            }
            set.size = size;
        }
        return size;
    }

    /** Counts the pairs of a member and a wait up to some deadlines, after which it is at a chosen moment. */
    public BigInteger waits(ZoneSet set, Deadlines deadlines, Choice choice) {
        Question question = new Question(new Start(set, deadlines), choice);
        BigInteger answer = answers.get(question);
        if (answer == null) {
            Moments passed = momentsOf(question.start());
            answer = count(passed.ending(), sizeWithWait(set), choice, choice.alwaysLimited())
                    .add(count(passed.endless(), sizeWithWait(set), choice, true));
            hold(0, 0);
            answers.put(question, answer);
        }
        return answer;
    }

    private int sizeWithWait(ZoneSet set) {
        return form.sizeOf(form.rowsOf(set.rows) + 1);
    }

    private BigInteger count(List<long[]> zones, int rows, Choice choice, boolean limited) {
        BigInteger[] sum = {BigInteger.ZERO};
        Consumer<Zone> add = chosen -> sum[0] = sum[0].add(count(chosen));
        Consumer<Zone> choose = limited ? open -> form.forEachRunning(open, choice.limits(), add) : add;
        for (long[] passed : zones) {
            if (form.mayMeet(passed, rows, choice.guard())) {
                form.forEachWithin(zone.load(passed, rows), choice.guard(), choose);
            }
        }
        return sum[0];
    }

    private BigInteger count(Zone counted) {
        if (points == null) {
            memory.take(2 * memoBytes);
            points = new PointCounter(memoBytes);
        }
        work += 4L * counted.size;
        return points.count(counted);
    }

    private Moments momentsOf(Start start) {
        Moments known = moments.get(start);
        if (known != null) {
            return known;
        }
        Moments passed = new Moments(new ArrayList<>(), new ArrayList<>());
        int rows = start.set().rows;
        for (long[] piece : piecesOf(start.set())) {
            waiting.forEachPart(
                    zone.loadWithZeros(piece, rows, sizeWithWait(start.set())),
                    start.deadlines(),
                    (_, all, ends) -> (ends ? passed.ending() : passed.endless()).add(all.store()));
        }
        hold(passed.ending().size() + passed.endless().size(), sizeWithWait(start.set()));
        moments.put(start, passed);
        return passed;
    }

    /** The largest zones stay whole. */
    private List<long[]> piecesOf(ZoneSet set) {
        List<long[]> known = set.count == 1 ? List.of(set.zones()) : pieces.get(set);
        if (known != null) {
            return known;
        }
        List<long[]> disjoint = new ArrayList<>();
        long[][] bySize = set.zones().clone();
        Arrays.sort(bySize, Comparator.comparingLong(stored -> -extentOf(stored)));
        done.clear(set.rows);
        for (long[] stored : bySize) {
            Interruption.poll();
            done.forEachOutside(stored, piece -> disjoint.add(piece.store()));
            done.append(stored);
        }
        hold(disjoint.size(), set.rows);
        pieces.put(set, disjoint);
        return disjoint;
    }

    private static long extentOf(long[] stored) {
        long extent = 0;
        for (int cell = 0; cell < stored.length - 1; cell++) {
            extent += stored[cell];
        }
        return extent;
    }

    /** Makes room for one more entry, with some zones. */
    private void hold(int zones, int rows) {
        if (heldBytes > memoBytes) {
            pieces.clear();
            moments.clear();
            answers.clear();
            heldBytes = 0;
        }
        heldBytes += BYTES_PER_ENTRY + (long) zones * (rows * rows + 4) * Long.BYTES;
        work += (long) zones * rows;
    }
}
