package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Interval;
import org.reachline.states.zones.Deadlines;
import org.reachline.states.zones.RowBounds;

/**
 * How time passes on the zones of one layout. Each level of the layout is the row with its number. The next row is the <i>wait</i>, which
 * begins at 0, and so is also the value of the clocks that had no level. Immutable.
 */
final class ZoneTiming {
    /** Whether time passes. */
    final boolean waits;

    final int waitRow;

    /** The rows that the moments need if nobody asks for the wait itself. */
    final int momentRows;

    /** The value at which the last clock of each row stops, up to the wait. */
    final long[] stops;

    /** Where a transition is due. */
    final Deadlines due;

    /** Where any step is possible, also one that never falls due. */
    final Deadlines possible;

    /** @param starters is null if no time passes */
    ZoneTiming(ClockLayout layout, @Nullable List<Timing.Starter> starters) {
        waits = starters != null;
        waitRow = layout.levelCount() + 1;
        momentRows = waits && layout.levelStops[ClockLayout.ZERO] > 0 ? waitRow + 1 : waitRow;
        stops = Arrays.copyOf(layout.levelStops, waitRow + 1);
        stops[waitRow] = layout.levelStops[ClockLayout.ZERO];
        due = starters == null
                ? Deadlines.AT_ONCE
                : Deadlines.of(starters.stream().flatMap(this::dueBoxesOf).toList());
        possible = starters == null || starters.stream().noneMatch(Timing.Starter::anytime)
                ? due
                : Deadlines.of(starters.stream()
                        .map(starter -> boundsOf(starter.windows()))
                        .toList());
    }

    private Stream<RowBounds> dueBoxesOf(Timing.Starter starter) {
        RowBounds box = boundsOf(starter.windows());
        if (starter.anytime() || !starter.lingers()) {
            return starter.anytime() ? Stream.of() : Stream.of(box);
        }
        return starter.windows().stream()
                .filter(window -> window.interval().high() != INFINITY)
                .map(window -> box.and(rowOf(window.level()), window.interval().high(), RowBounds.OPEN));
    }

    /** Returns the row of the moments that has the clocks of a level. */
    int rowOf(int level) {
        return level == ClockLayout.ZERO && waits ? waitRow : level;
    }

    RowBounds boundsOf(List<Timing.Window> windows) {
        RowBounds bounds = RowBounds.NONE;
        for (Timing.Window window : windows) {
            bounds = narrow(bounds, rowOf(window.level()), window.interval());
        }
        return bounds;
    }

    static RowBounds narrow(RowBounds bounds, int row, Interval values) {
        return values.isAll()
                ? bounds
                : bounds.and(row, values.low(), values.high() == INFINITY ? RowBounds.OPEN : values.high());
    }
}
