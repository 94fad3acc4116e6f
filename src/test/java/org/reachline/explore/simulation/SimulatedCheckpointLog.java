package org.reachline.explore.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.reachline.explore.CheckpointLog;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** The run's checkpoint log. It requires that what is committed is durable, and is not deleted while it is the newest. */
final class SimulatedCheckpointLog {
    private final SearchSimulation world;
    private final Map<String, byte[]> everWritten = new HashMap<>();
    private final Deque<byte[]> committed = new ArrayDeque<>();

    /** The files of the newest checkpoint whose commit was acknowledged, and their holders' names. */
    private Map<String, List<String>> newest = Map.of();

    private long lastAttempt;
    private long savedStates;

    boolean refusing;

    SimulatedCheckpointLog(SearchSimulation world) {
        this.world = world;
    }

    int commits() {
        return committed.size();
    }

    /** Returns the states of the last checkpoint that was to be committed. */
    long savedStates() {
        return savedStates;
    }

    void writing(String name, byte[] bytes) {
        byte[] earlier = everWritten.put(name, bytes);
        if (earlier != null && !Arrays.equals(earlier, bytes)) {
            world.breaches.add(name + " was written with two contents");
        }
    }

    void deleting(String name, Peer holder) {
        if (newest.getOrDefault(name, List.of()).contains(holder.name())) {
            world.breaches.add(name + " of the newest checkpoint was deleted");
        }
    }

    /** Returns the log of a new attempt, which fences the earlier ones. Some commits take effect and yet fail. */
    CheckpointLog open(long attempt) {
        lastAttempt = attempt;
        List<byte[]> entries = committed.stream().limit(CheckpointLog.KEPT).toList();
        return new CheckpointLog() {
            @Override
            public List<byte[]> entries() {
                return entries;
            }

            @Override
            public CompletableFuture<Void> commit(byte[] entry) {
                Map<String, List<String>> files = CheckpointLog.givesUpEarlier(entry) ? Map.of() : filesOf(entry);
                return CompletableFuture.runAsync(
                        () -> {
                            checkState(attempt == lastAttempt && !refusing, "fenced");
                            committed.push(entry);
                            checkState(!world.dropsMessage(), "the answer was lost");
                            newest = files;
                        },
                        action -> world.timeline.after(world.timeline.delayNanos(50), action));
            }
        };
    }

    private Map<String, List<String>> filesOf(byte[] entry) {
        JsonNode pointer = Cbor.read(entry, JsonNode.class);
        String manifest = pointer.at("/manifest/name").asText();
        Map<String, List<String>> files = new HashMap<>();
        files.put(manifest, pointer.at("/manifest/holders").findValuesAsText("name"));
        JsonNode content = Cbor.read(Zstd.decompress(everWritten.get(manifest)), JsonNode.class);
        savedStates = content.get("states").asLong();
        if (savedStates > 0 && content.get("ranges").isEmpty()) {
            world.breaches.add("a checkpoint was committed without the states that it counts");
        }
        for (JsonNode range : content.get("ranges")) {
            for (int number = range.get("first").asInt();
                    number < range.get("end").asInt();
                    number++) {
                files.put(
                        range.get("prefix").asText() + number,
                        range.get("holders").findValuesAsText("name"));
            }
        }
        files.keySet().forEach(this::requireDurable);
        return files;
    }

    /** Requires that a file has been synced on two machines, or on two nodes where there is one machine. */
    private void requireDurable(String file) {
        List<Peer> peers = world.peers;
        List<Peer> holders = peers.stream()
                .filter(peer -> world.node(peer).disk.everSynced(file))
                .toList();
        if (holders.size() < Math.min(2, peers.size()) || machinesOf(holders) < Math.min(2, machinesOf(peers))) {
            world.breaches.add("a checkpoint was committed with " + file + " synced only on " + holders);
        }
    }

    private static long machinesOf(List<Peer> some) {
        return some.stream().map(Peer::machine).distinct().count();
    }
}
