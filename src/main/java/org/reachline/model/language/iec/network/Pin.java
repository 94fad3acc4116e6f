package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import org.reachline.model.language.iec.st.Variable;

/** A member of a block's interface, by its key. */
record Pin(Block block, String key) {
    Variable variable() {
        return requireNonNull(block.variables.get(key));
    }

    boolean isInput() {
        return block.inputs.containsKey(key);
    }
}
