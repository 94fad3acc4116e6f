package org.reachline.platform.store;

import java.util.Optional;
import java.util.function.Function;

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
        public boolean put(byte[] key, byte[] value) {
            return false;
        }
    };

    /** Looks up a key, which starts with the kind of its value and that kind's format version. */
    Optional<byte[]> get(byte[] key);

    /** Looks up a key whose value others replace, and so passes over any copy that this process has kept. */
    default Optional<byte[]> getLatest(byte[] key) {
        return get(key);
    }

    /**
     * Like {@link #getLatest}, for a caller to whom a false miss costs more than a wait.
     *
     * @throws StoreUnreachableException if those who would hold the value do not answer
     */
    default Optional<byte[]> search(byte[] key) {
        return getLatest(key);
    }

    /** Publishes a value, or nothing if it cannot be made durable. Returns whether it has. */
    boolean put(byte[] key, byte[] value);

    /** Replaces a value by one that is made from it. If the holders do not tell what they have, that stays. Two updates at once may lose one. */
    default void update(byte[] key, Function<Optional<byte[]>, byte[]> change) {
        put(key, change.apply(getLatest(key)));
    }
}
