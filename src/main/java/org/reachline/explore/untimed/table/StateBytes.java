package org.reachline.explore.untimed.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.reachline.platform.memory.RawMemory;

/** Writes packed states as their significant bytes only, and reads them back. */
public final class StateBytes {
    /** A buffer has this many bytes after its last state, since states are moved a word at a time. */
    public static final int PADDING_BYTES = Long.BYTES - 1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private StateBytes() {}

    public static void write(StateWidths shape, long[] states, int count, byte[] bytes, int offset) {
        int words = shape.words();
        int width = shape.bytes();
        for (int state = 0; state < count; state++) {
            int at = offset + state * width;
            WORD.set(bytes, at, states[state * words]);
            for (int word = 1; word < words; word++) {
                WORD.set(bytes, at + word * Long.BYTES, states[state * words + word]);
            }
        }
    }

    public static void read(StateWidths shape, byte[] bytes, int offset, int count, long[] states) {
        int last = shape.words() - 1;
        int width = shape.bytes();
        long lastMask = RawMemory.lowBits((width - last * Long.BYTES) * Byte.SIZE);
        for (int state = 0; state < count; state++) {
            int at = offset + state * width;
            for (int word = 0; word < last; word++) {
                states[state * (last + 1) + word] = (long) WORD.get(bytes, at + word * Long.BYTES);
            }
            states[state * (last + 1) + last] = (long) WORD.get(bytes, at + last * Long.BYTES) & lastMask;
        }
    }
}
