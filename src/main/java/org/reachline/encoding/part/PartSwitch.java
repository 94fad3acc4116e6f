package org.reachline.encoding.part;

import java.util.List;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.Slot;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.OutgrownException;
import org.reachline.graph.StateBuffer;
import org.reachline.model.Switch;

/** Takes one switch by carrying the numbers of the kept parts. Immutable. */
final class PartSwitch {
    private final Packing packing;
    private final long blank;
    private final Carried[] carried;

    private record Carried(Slot source, Slot target, char[] numbers, char[] ticks) {}

    PartSwitch(Packing packing, List<PartLayout> layouts, Switch declaration, List<Assembly.Kept> kept) {
        this.packing = packing;
        blank = packing.frame().blank(declaration.target());
        PartLayout source = layouts.get(declaration.source());
        PartLayout target = layouts.get(declaration.target());
        carried = kept.stream()
                .map(part -> new Carried(
                        source.slot(part.source()),
                        target.slot(part.target()),
                        part.numbers(),
                        source.parts().get(part.source()).ticks()))
                .toArray(Carried[]::new);
    }

    /**
     * Appends the result after each wait up to the horizon, until the kept clocks have stopped, and returns their
     * number.
     *
     * @param moment room for one state
     */
    int take(StateBlock block, int index, long[] moment, StateBuffer out) {
        block.copy(index, moment, 0);
        int edges = 0;
        do {
            int start = out.length();
            long[] successors = out.reserve(moment.length);
            successors[start] = blank;
            for (int word = 1; word < moment.length; word++) {
                successors[start + word] = 0;
            }
            for (Carried part : carried) {
                char number = part.numbers()[(int) part.source().read(moment, 0)];
                if (number == Part.OUTGROWN) {
                    throw new OutgrownException(packing.unpack(block, index));
                }
                part.target().fill(successors, start, number);
            }
            out.setLength(start + moment.length);
        } while (++edges <= block.horizons()[index] && tick(moment));
        return edges;
    }

    /** Returns whether a kept clock moved. */
    private boolean tick(long[] moment) {
        long changes = 0;
        for (Carried part : carried) {
            long before = part.source().read(moment, 0);
            long change = before ^ part.ticks()[(int) before];
            moment[part.source().word()] ^= change << part.source().shift();
            changes |= change;
        }
        return changes != 0;
    }
}
