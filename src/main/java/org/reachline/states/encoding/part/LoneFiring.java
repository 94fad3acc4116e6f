package org.reachline.states.encoding.part;

import java.util.Arrays;
import org.reachline.states.encoding.kernel.Picks;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.StateBuffer;

/** Fires the transitions that force no others, and so change one part by one table. One thread uses it at a time. */
final class LoneFiring {
    /** For each word of a state, and each rank. */
    private final Change[][] changes;

    private final long hintMask;
    private final Picks picks;

    /** What a transition does to one word of a state whose hint is 0. */
    private record Change(int shift, int mask, char[] results, int hint) {
        static Change of(PartTables.Starter starter, int word) {
            Slot slot = starter.slot();
            int hint = word == 0 ? starter.hint() : 0;
            return slot.word() == word
                    ? new Change(slot.shift(), (int) slot.mask(), starter.results(), hint)
                    : new Change(0, 0, new char[1], hint);
        }

        long applyTo(long word) {
            int before = (int) (word >>> shift) & mask;
            return word + ((long) (results[before] - before) << shift) + hint;
        }
    }

    LoneFiring(PartTables.Starter[] starters, long hintMask, int words, Picks picks) {
        this.hintMask = hintMask;
        this.picks = picks;
        changes = new Change[words][];
        Arrays.setAll(
                changes,
                word -> Arrays.stream(starters)
                        .map(starter -> Change.of(starter, word))
                        .toArray(Change[]::new));
    }

    /** Appends the results of a bank's lone transitions, in the states where they are enabled. */
    void fire(PartTables.Bank bank, StateBlock block, long[] enabled, StateBuffer out) {
        int count = picks.list(enabled, block.size(), bank.lone() & bank.moving());
        int words = changes.length;
        long[] successors = out.reserve(count * words);
        for (int word = 0; word < words; word++) {
            long[] column = block.column(word);
            long keep = word == 0 ? ~hintMask : -1;
            Change[] byRank = changes[word];
            int start = out.length() + word;
            for (int pick = 0; pick < count; pick++) {
                successors[start + pick * words] =
                        byRank[bank.firstRank() + picks.bit(pick)].applyTo(column[picks.state(pick)] & keep);
            }
        }
        out.setLength(out.length() + count * words);
    }
}
