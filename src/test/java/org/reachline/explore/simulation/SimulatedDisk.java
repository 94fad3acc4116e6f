package org.reachline.explore.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A node's files. A crash loses those that were not synced. */
final class SimulatedDisk {
    private final SortedMap<String, byte[]> files = new TreeMap<>();
    private final Set<String> synced = new HashSet<>();
    private final Set<String> everSynced = new HashSet<>();

    final Set<String> refused = new HashSet<>();
    boolean full;

    void write(String name, byte[] bytes) {
        if (full) {
            refused.add(name);
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
        files.put(name, bytes);
    }

    byte[] read(String name) {
        if (!files.containsKey(name)) {
            throw new UncheckedIOException(new NoSuchFileException(name));
        }
        return files.get(name);
    }

    byte[] sync(String name) {
        byte[] bytes = read(name);
        synced.add(name);
        everSynced.add(name);
        return bytes;
    }

    Optional<byte[]> find(String name) {
        return Optional.ofNullable(files.get(name));
    }

    List<String> names() {
        return List.copyOf(files.keySet());
    }

    boolean everSynced(String name) {
        return everSynced.contains(name);
    }

    void delete(String name) {
        files.remove(name);
        synced.remove(name);
    }

    void loseUnsynced() {
        files.keySet().retainAll(synced);
    }

    void wipe() {
        List.copyOf(files.keySet()).forEach(this::delete);
    }

    /** Damages a file, which its checksum turns into losing it. */
    void damageOne(SplittableRandom random) {
        if (!files.isEmpty()) {
            delete(List.copyOf(files.keySet()).get(random.nextInt(files.size())));
        }
    }
}
