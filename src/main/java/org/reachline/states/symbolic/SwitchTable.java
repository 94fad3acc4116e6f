package org.reachline.states.symbolic;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Switch;
import org.reachline.states.symbolic.marking.Condition;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;
import org.reachline.states.symbolic.marking.PackedWords;

/** One switch, on packed markings. Immutable. */
final class SwitchTable {
    final int index;
    final int effect;
    final Condition guard;
    final boolean urgent;
    final boolean leadsOutside;

    /** The bit of a shape's key that says that it is open and {@link #keepsClock}. */
    final int keptBit;

    private final MarkingCodec codec;

    /** The bits of a shape's key for the places whose clocks it keeps. */
    private final int[] keptClocks;

    /** The target's declared marking, without the kept fields. */
    private final int[] declared;

    /** Each kept field in the source, and then in the target. Both have the same values. */
    private final MarkingField[] kept;

    SwitchTable(MarkingCodec codec, int index, TimingShapes shapes, Effects effects) {
        this.codec = codec;
        this.index = index;
        Switch change = codec.nets().switchAt(index);

        guard = Condition.of(change.guard(), codec.fields(change.source()));
        urgent = change.urgent();
        leadsOutside = change.target() == Switch.OUTSIDE;
        effect = effects.ofSwitch(index);
        List<Integer> clocks = shapes.clocksKeptBy(change);
        keptClocks = shapes.maskOf(clocks.stream().mapToInt(place -> place));
        keptBit = shapes.bitOfKept(clocks);
        declared = leadsOutside
                ? new int[0]
                : codec.pack(
                        change.target(), codec.nets().declared(change.target()).marking());
        List<MarkingField> pairs = new ArrayList<>();
        for (Switch.KeptPlace place : change.kept()) {
            MarkingField target = codec.fields(change.target()).of(place.target());
            if (target.places[0] == place.target()) {
                pairs.addAll(List.of(codec.fields(change.source()).of(place.source()), target));
                declared[target.word] &= ~(target.mask << target.shift);
            }
        }
        kept = pairs.toArray(MarkingField[]::new);
    }

    /** Whether it keeps a running clock of the shape whose key is at a position of a {@link TreeWalk}. */
    boolean keepsClock(int[][] keys, int position) {
        int common = 0;
        for (int word = 0; word < keptClocks.length; word++) {
            common |= keys[word][position] & keptClocks[word];
        }
        return common != 0;
    }

    /** Writes where it leads from a marking in which it is open, and returns that target's clock hash. */
    int writeTarget(int[] markings, int from, int[] targets, int to) {
        PackedWords.copy(declared, 0, targets, to, declared.length);
        for (int pair = 0; pair < kept.length; pair += 2) {
            MarkingField target = kept[pair + 1];
            targets[to + target.word] |= kept[pair].valueIn(markings, from) << target.shift;
        }
        return codec.clockHash(targets, to);
    }
}
