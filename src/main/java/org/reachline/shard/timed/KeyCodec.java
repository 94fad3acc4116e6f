package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.store.NumberReader;
import org.reachline.store.NumberWriter;

/** Writes or reads a run of markings' keys, each as its difference from the one before. */
final class KeyCodec {
    private final IntArrayList previous = new IntArrayList();

    void write(IntArrayList key, NumberWriter out) {
        previous.size(key.size());
        int[] words = previous.elements();
        out.write(key.size());
        for (int index = 0; index < key.size(); index++) {
            out.write(Integer.toUnsignedLong(words[index] ^ key.getInt(index)));
            words[index] = key.getInt(index);
        }
    }

    /** The key is reused by the next call, and must not be changed. */
    IntArrayList read(NumberReader in) {
        previous.size(in.readInt());
        int[] words = previous.elements();
        for (int index = 0; index < previous.size(); index++) {
            words[index] ^= (int) in.readLong();
        }
        return previous;
    }
}
