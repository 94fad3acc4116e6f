package org.reachline.platform.store;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Names stored values. A name is that of the value's file, and all that it takes to tell which nodes should hold it. */
final class EntryNames {
    private static final byte[] PIECE_KIND = "piece 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final String PIECE_SUFFIX = "-piece";
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{64}(" + PIECE_SUFFIX + ")?");

    private EntryNames() {}

    static String of(byte[] key) {
        boolean piece =
                Arrays.equals(key, 0, Math.min(key.length, PIECE_KIND.length), PIECE_KIND, 0, PIECE_KIND.length);
        return Fingerprints.of(key) + (piece ? PIECE_SUFFIX : "");
    }

    /** Marks a key as that of one piece of a large value. */
    static byte[] pieceKey(byte[] key) {
        return Bytes.concat(PIECE_KIND, key);
    }

    static boolean isPiece(String name) {
        return name.endsWith(PIECE_SUFFIX);
    }

    static boolean isValid(String name) {
        return NAME.matcher(name).matches();
    }
}
