package org.reachline.check;

import java.util.Arrays;

/** A task's canonical bytes as the key of a map. */
public record TaskKey(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
        return other instanceof TaskKey that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
