package org.reachline.states.part;

import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * One set of a part, as a union of zones.
 *
 * @param levels see {@link ClockDiagrams#levelsOf}. Each level is a row of the zones.
 * @param count how many zones it has
 * @param zones as their store spells them out
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record ZonePiece(int[] levels, int count, byte[] zones) {
    static ZonePiece read(NumberReader in) {
        return new ZonePiece(in.readInts(), in.readInt(), in.readBytes());
    }

    void write(NumberWriter out) {
        out.writeList(levels).write(count).writeBytes(zones);
    }
}
