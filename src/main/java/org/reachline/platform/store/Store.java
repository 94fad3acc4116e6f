package org.reachline.platform.store;

import java.util.Optional;

/**
 * A size-limited cache of recomputable values, keyed by canonical bytes. Thread-safe; calls may block.
 *
 * <p>A value is visible only once it is whole and durable. Each hit is verified against its checksum and its full key,
 * so damage, loss, eviction and fingerprint collisions cost a miss and nothing else.
 */
public interface Store {
    /** Holds nothing. */
    Store NONE = new Store() {
        @Override
        public Optional<byte[]> get(byte[] key) {
            return Optional.empty();
        }

        @Override
        public void put(byte[] key, byte[] value) {}
    };

    /** Looks up a key, which starts with the kind of its value and that kind's format version. */
    Optional<byte[]> get(byte[] key);

    /** Looks up a key whose value others replace, and so passes over any copy that this process has kept. */
    default Optional<byte[]> getLatest(byte[] key) {
        return get(key);
    }

    /** Publishes a value, or nothing if it cannot be made durable. */
    void put(byte[] key, byte[] value);
}
