package org.reachline.states.part;

import java.util.Optional;
import org.reachline.platform.store.Fingerprints;

/** A part as it is stored and sent. */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record PackedPart(PartName name, byte[] bytes) {
    static PackedPart of(GraphPart part) {
        byte[] bytes = part.toBytes();
        return new PackedPart(
                new PartName(
                        digestOf(bytes),
                        part.configuration(),
                        part.states(),
                        part.markings().size(),
                        part.sets().branchCount(),
                        part.markings().widths(),
                        !part.zones().isEmpty()),
                bytes);
    }

    /** Returns the part, unless the bytes are not those that the name stands for. */
    public Optional<GraphPart> unpack() {
        return digestOf(bytes).equals(name.digest()) ? Optional.of(GraphPart.read(bytes)) : Optional.empty();
    }

    private static String digestOf(byte[] bytes) {
        return Fingerprints.of(bytes).toString();
    }
}
