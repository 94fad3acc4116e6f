package org.reachline.model.canonical;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.platform.store.NumberWriter;

/** A task's canonical bytes, taken apart. Immutable, and its arrays must not be changed. */
public final class TaskBytes {
    private final byte[] plain;
    private final List<ClaimBytes> claims;

    TaskBytes(byte[] plain, List<ClaimBytes> claims) {
        this.plain = plain;
        this.claims = claims;
    }

    public static TaskBytes of(byte[] task) {
        return TaskReader.split(task);
    }

    /** Returns the same task without claims, under the same indexes. */
    public byte[] plain() {
        return plain;
    }

    /** Returns them in the order of the decoded task. */
    public List<byte[]> claims() {
        return Lists.transform(claims, ClaimBytes::own);
    }

    public List<Claim> decodedClaims() {
        return new ClaimReader(whole(), plain.length).claims();
    }

    /** Returns the task with only the claims of these indexes. */
    public byte[] asking(List<Integer> indexes) {
        return new TaskBytes(plain, Lists.transform(indexes, claims::get)).whole();
    }

    /** If there are claims, the model is followed by the parts that they share, and then by them. */
    byte[] whole() {
        if (claims.isEmpty()) {
            return plain;
        }
        Map<HashCode, byte[]> parts = new LinkedHashMap<>();
        claims.forEach(claim -> claim.parts().forEach(part -> parts.putIfAbsent(part.digest(), part.bytes())));
        NumberWriter shared = new NumberWriter().write(parts.size());
        parts.values().forEach(shared::writeBytes);
        return Bytes.concat(Stream.concat(Stream.of(plain, shared.toBytes()), claims().stream())
                .toArray(byte[][]::new));
    }
}
