package org.reachline.states.encoding.field;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.states.encoding.kernel.ChunkTable;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.encoding.structure.Basis;

/**
 * Spells out the tokens of implied places in extra words after a state's own. All places of a word are summed at once:
 * carries between them cancel, since each true value fits its slot. Immutable.
 */
final class ImpliedWords {
    private final int firstWord;
    private final Map<Integer, Slot> slots = new HashMap<>();
    private final long[] constants;
    private final ChunkTable[][] tables;

    ImpliedWords(FieldLayout layout, int firstWord) {
        this.firstWord = firstWord;
        Slot.Allocator allocator = new Slot.Allocator(firstWord * Long.SIZE);
        for (TokenField.Implied field : layout.implied()) {
            slots.put(field.place(), allocator.next(StatePrefix.bitsFor(field.bound())));
        }
        constants = new long[Math.ceilDiv(allocator.end(), Long.SIZE) - firstWord];
        tables = new ChunkTable[constants.length][];
        for (int word = 0; word < constants.length; word++) {
            SortedMap<Integer, Long> factors = new TreeMap<>();
            for (TokenField.Implied field : layout.implied()) {
                Slot slot = slotOf(field.place());
                if (slot.word() == firstWord + word) {
                    Basis.Equation equation = field.equation();
                    constants[word] += equation.constant() << slot.shift();
                    for (int index = 0; index < equation.sources().length; index++) {
                        factors.merge(equation.sources()[index], equation.factors()[index] << slot.shift(), Long::sum);
                    }
                }
            }
            List<ChunkTable.Term> terms = new ArrayList<>();
            factors.forEach((place, factor) -> terms.add(
                    new ChunkTable.Term(layout.slotOf(place), value -> factor * layout.tokens(place, value))));
            tables[word] = ChunkTable.ofSummands(terms);
        }
    }

    /** Returns the number of words of a state and its implied places. */
    int words() {
        return firstWord + constants.length;
    }

    Slot slotOf(int place) {
        return requireNonNull(slots.get(place));
    }

    /** Computes the extra columns of a block from its own. */
    void fill(StateBlock block) {
        for (int word = 0; word < constants.length; word++) {
            long[] sums = block.column(firstWord + word);
            Arrays.fill(sums, 0, block.size(), constants[word]);
            for (ChunkTable table : tables[word]) {
                table.addTo(block, sums);
            }
        }
    }
}
