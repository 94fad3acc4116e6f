package org.reachline.model.language.iec.run;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Ecc;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;

/**
 * What a reaction does in all states that agree on some cells.
 *
 * @param reads the values that it needs, of the state and from outside
 * @param writes the new values. One that is {@link StValue.Earlier} is a copy.
 * @param expired the cells of the timers that must have run out
 * @param cancelled the timers that it stops or restarts, after an earlier reaction has started them
 * @param story tells all but its cause
 * @param fault what ends it early. It then writes and sends nothing.
 */
public record Case(
        Cause cause,
        Map<Cell, StValue> reads,
        Map<Cell, StValue> writes,
        List<Cell> expired,
        Set<Ecc.EccTransition> taken,
        List<Event> sent,
        Set<Block> cancelled,
        String story,
        RuntimeFault.@Nullable Kind fault) {
    /** Returns the cells of the state that it reads, writes or copies. */
    Stream<Cell> cells() {
        Stream<Cell> copied = writes.values().stream()
                .flatMap(value -> value instanceof StValue.Earlier(Cell source) ? Stream.of(source) : Stream.empty());
        return Streams.concat(reads.keySet().stream(), writes.keySet().stream(), copied)
                .filter(cell -> !cell.isChosen());
    }

    Case with(Map<Cell, StValue> otherReads, Map<Cell, StValue> otherWrites) {
        return new Case(cause, otherReads, otherWrites, expired, taken, sent, cancelled, story, fault);
    }

    Case failing(RuntimeFault failure) {
        String end = (story.isEmpty() ? "" : story + ": ") + failure.getMessage();
        return new Case(cause, reads, Map.of(), expired, taken, List.of(), cancelled, end, failure.kind);
    }
}
