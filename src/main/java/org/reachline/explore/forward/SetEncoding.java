package org.reachline.explore.forward;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.store.Cbor;
import org.reachline.states.symbolic.ClockSetKind;

/**
 * What all owners of a search must agree on. Without a seeding or a turn, it is written as a 0 for each degree of generosity.
 *
 * @param generosity see {@link org.reachline.states.symbolic.marking.MarkingCodec}
 * @param turns how often the search has changed between sets and words
 * @param ofZones whether its sets are zones, and not diagrams
 */
record SetEncoding(int generosity, @Nullable Seeding seeding, int turns, boolean ofZones) {
    /** A search may turn to words, back to sets if those fill the memory, and once more to words, which then go to disk. */
    static final int WORDS_ON_DISK = 3;

    /** If the disk does not help them either, it keeps to sets. */
    static final int MOST_TURNS = 4;

    SetEncoding(int generosity, @Nullable Seeding seeding, int turns) {
        this(generosity, seeding, turns, false);
    }

    static SetEncoding of(byte[] bytes) {
        return bytes.length == 0 || bytes[0] == 0
                ? new SetEncoding(bytes.length, null, 0)
                : Cbor.read(bytes, SetEncoding.class);
    }

    byte[] toBytes() {
        return seeding == null && turns == 0 ? new byte[generosity] : Cbor.write(this);
    }

    boolean ofWords() {
        return turns % 2 == 1;
    }

    /** Returns the encoding after one more turn. */
    byte[] turned() {
        return new SetEncoding(generosity, null, turns + 1).toBytes();
    }

    /** Returns the encoding of zones, beside which no words are tried. */
    byte[] withZones() {
        return new SetEncoding(generosity, null, MOST_TURNS, true).toBytes();
    }

    /** Returns the encoding of diagrams after zones have filled the memory. They may still turn to words, which can go to disk. */
    byte[] withoutZones() {
        return new SetEncoding(generosity, null, WORDS_ON_DISK - 1).toBytes();
    }

    ClockSetKind kind() {
        return ofZones ? ClockSetKind.ZONES : ClockSetKind.DIAGRAMS;
    }

    List<State> seeds() {
        return seeding == null ? List.of() : seeding.seeds();
    }
}
