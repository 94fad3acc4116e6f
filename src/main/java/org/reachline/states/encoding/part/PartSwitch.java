package org.reachline.states.encoding.part;

import java.util.List;
import org.reachline.model.Switch;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;

/** Takes one switch by carrying the numbers of the kept parts. Immutable. */
final class PartSwitch {
    private final Packing packing;
    private final long blank;
    private final Carried[] carried;

    private record Carried(Slot source, Slot target, char[] numbers) {}

    PartSwitch(Packing packing, List<PartLayout> layouts, Switch declaration, List<Assembly.Kept> kept) {
        this.packing = packing;
        blank = packing.frame().blank(declaration.target());
        PartLayout source = layouts.get(declaration.source());
        PartLayout target = layouts.get(declaration.target());
        carried = kept.stream()
                .map(part -> new Carried(source.slot(part.source()), target.slot(part.target()), part.numbers()))
                .toArray(Carried[]::new);
    }

    /** Appends the result from a state of a block. */
    void take(StateBlock block, int index, StateBuffer out) {
        int words = block.words();
        int start = out.length();
        long[] successors = out.reserve(words);
        successors[start] = blank;
        for (int word = 1; word < words; word++) {
            successors[start + word] = 0;
        }
        for (Carried part : carried) {
            char number = part.numbers()[(int) block.read(part.source(), index)];
            if (number == Part.OUTGROWN) {
                throw new OutgrownException(packing.unpack(block, index));
            }
            part.target().fill(successors, start, number);
        }
        out.setLength(start + words);
    }
}
