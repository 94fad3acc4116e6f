package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.check.report.Json;
import org.reachline.platform.store.Checksum;
import org.reachline.states.numbered.IdRange;

/** Notes that the files of a stretch of states are finished and synced, so that an export which goes on need not write them again. */
record StretchReceipt(int version, String graph, IdRange ids, FileEntry states, FileEntry edges, FileEntry steps) {
    static final int VERSION = 3;

    private static final Pattern BEGINNING = Pattern.compile("\\{\"version\":\\d+,\"graph\":\"");

    StretchReceipt {
        checkArgument(Stream.of(graph, ids, states, edges, steps).allMatch(Objects::nonNull), "a field is missing");
    }

    /** Returns those that get a place. The list of steps stays a draft. */
    List<FileEntry> files() {
        return List.of(states, edges);
    }

    /** Returns a line of JSON, and a line with its checksum. */
    byte[] toBytes() {
        return sealed(Json.write(this).getBytes(UTF_8));
    }

    /** Returns nothing if the bytes are damaged, cut short or of another version. */
    static Optional<StretchReceipt> parse(byte[] bytes) {
        byte[] json = Arrays.copyOf(bytes, Math.max(0, Bytes.indexOf(bytes, (byte) '\n')));
        try {
            return Arrays.equals(bytes, sealed(json))
                    ? Optional.of(Json.read(json, StretchReceipt.class)).filter(receipt -> receipt.version == VERSION)
                    : Optional.empty();
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Whether some bytes begin like a receipt of any version. */
    static boolean begins(byte[] head) {
        return BEGINNING.matcher(new String(head, UTF_8)).lookingAt();
    }

    private static byte[] sealed(byte[] json) {
        return Bytes.concat(json, ("\n" + HexFormat.of().toHexDigits(Checksum.of(json)) + "\n").getBytes(UTF_8));
    }
}
