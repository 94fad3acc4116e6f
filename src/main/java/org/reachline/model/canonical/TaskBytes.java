package org.reachline.model.canonical;

import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.platform.store.NumberReader;

/**
 * A task's canonical bytes, taken apart.
 *
 * @param plain the same task without claims, under the same indexes
 * @param claims what follows that, in the order of the decoded task
 */
public record TaskBytes(byte[] plain, List<byte[]> claims) {
    public static TaskBytes of(byte[] task) {
        return TaskReader.split(task);
    }

    public List<Claim> decodedClaims() {
        return claims.stream().map(NumberReader::new).map(ClaimFormat::read).toList();
    }

    /** Returns the task with only the claims of these indexes. */
    public byte[] asking(List<Integer> indexes) {
        return Bytes.concat(Stream.concat(Stream.of(plain), indexes.stream().map(claims::get))
                .toArray(byte[][]::new));
    }
}
