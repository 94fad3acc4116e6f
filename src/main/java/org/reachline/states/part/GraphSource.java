package org.reachline.states.part;

import java.util.Optional;

/** Where kept graphs are read. Any manifest or part may be gone at any time. Thread-safe; calls may block. */
public interface GraphSource {
    /** Returns the graph of a subject, such as a task or a model. */
    Optional<GraphManifest> manifest(byte[] subject);

    /** Returns what is stored under a part's name, which may be damaged. */
    Optional<PackedPart> get(PartName name);

    /** Returns the same graphs for a reader that cannot do without them. Its look-ups may take longer, and fail if they cannot tell. */
    default GraphSource searching() {
        return this;
    }

    /** Throws {@link LostPartException} unless the part is there and whole. */
    default GraphPart load(PartName name) {
        return get(name).flatMap(PackedPart::unpack).orElseThrow(LostPartException::new);
    }
}
