package org.reachline.explore.forward;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.store.Cbor;

/**
 * What all owners of a search must agree on. Without a seeding, it is written as a 0 for each degree of generosity.
 *
 * @param generosity see {@link org.reachline.states.symbolic.marking.MarkingCodec}
 */
record SetEncoding(int generosity, @Nullable Seeding seeding) {
    static SetEncoding of(byte[] bytes) {
        return bytes.length == 0 || bytes[0] == 0
                ? new SetEncoding(bytes.length, null)
                : Cbor.read(bytes, SetEncoding.class);
    }

    byte[] toBytes() {
        return seeding == null ? new byte[generosity] : Cbor.write(this);
    }

    List<State> seeds() {
        return seeding == null ? List.of() : seeding.seeds();
    }
}
