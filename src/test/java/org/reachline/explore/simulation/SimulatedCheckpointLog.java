package org.reachline.explore.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.github.luben.zstd.Zstd;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.reachline.explore.CheckpointLog;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** The run's checkpoint log. It requires that what is committed is durable, is not deleted while it is the newest, and has no fewer states than an earlier one that could still be read. */
final class SimulatedCheckpointLog {
    private final SearchSimulation world;
    private final Map<String, byte[]> everWritten = new HashMap<>();
    private final Deque<byte[]> committed = new ArrayDeque<>();

    /** The files of the newest checkpoint whose commit was acknowledged, and their holders' names. */
    private Map<String, List<String>> newest = Map.of();

    private JsonNode lastManifest = MissingNode.getInstance();
    private String lastManifestName = "";
    private boolean acknowledged;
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

    /** Returns how many shards of the last checkpoint are gone from their writers' disks, but could be read elsewhere. */
    int readableShardsOf(List<Peer> writers) {
        if (!hasCopy(lastManifestName)) {
            return 0;
        }
        Map<String, Boolean> readable = new HashMap<>();
        for (JsonNode range : lastManifest.get("ranges")) {
            String prefix = range.get("prefix").asText();
            String writer = range.at("/holders/0/name").asText();
            List<String> files = IntStream.range(
                            range.get("first").asInt(), range.get("end").asInt())
                    .mapToObj(number -> prefix + number)
                    .toList();
            if (writers.stream()
                    .anyMatch(peer -> peer.name().equals(writer)
                            && world.node(peer).disk.names().isEmpty())) {
                readable.merge(prefix, files.stream().allMatch(this::hasCopy), Boolean::logicalAnd);
            }
        }
        return Maps.filterValues(readable, whole -> whole).keySet().stream()
                .flatMap(prefix ->
                        Streams.stream(lastManifest.at("/index/shardsByPrefix").path(prefix)))
                .mapToInt(word -> Long.bitCount(word.asLong()))
                .sum();
    }

    private boolean hasCopy(String file) {
        return world.peers.stream()
                .anyMatch(peer -> world.node(peer).disk.find(file).isPresent());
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
                            requireNoLoss(entry);
                            committed.push(entry);
                            acknowledged = false;
                            checkState(!world.dropsMessage(), "the answer was lost");
                            newest = files;
                            acknowledged = true;
                        },
                        action -> world.timeline.after(world.timeline.delayNanos(50), action));
            }
        };
    }

    /** Zones become fewer as one takes in others. A checkpoint whose holders were silent is named by the next, and kept. */
    private void requireNoLoss(byte[] entry) {
        byte[] last = committed.peek();
        if (last == null
                || !acknowledged
                || CheckpointLog.givesUpEarlier(last)
                || CheckpointLog.givesUpEarlier(entry)) {
            return;
        }
        JsonNode pointer = Cbor.read(entry, JsonNode.class);
        JsonNode earlier = Cbor.read(last, JsonNode.class);
        if (pointer.get("states").asLong() >= earlier.get("states").asLong()
                || !pointer.get("stranded").isEmpty()) {
            return;
        }
        JsonNode encoding = manifestOf(pointer).get("encoding");
        if (encoding.equals(manifestOf(earlier).get("encoding"))
                && !world.space.under(((BinaryNode) encoding).binaryValue()).countsZones()
                && holdersOf(earlier).entrySet().stream()
                        .allMatch(file -> world.peers.stream()
                                .filter(peer -> file.getValue().contains(peer.name()))
                                .anyMatch(peer -> world.node(peer)
                                        .disk
                                        .find(file.getKey())
                                        .isPresent()))) {
            world.breaches.add("the saved states fell from " + earlier.get("states") + " to " + pointer.get("states"));
        }
    }

    private JsonNode manifestOf(JsonNode pointer) {
        return Cbor.read(
                Zstd.decompress(everWritten.get(pointer.at("/manifest/name").asText())), JsonNode.class);
    }

    private Map<String, List<String>> filesOf(byte[] entry) {
        JsonNode pointer = Cbor.read(entry, JsonNode.class);
        lastManifest = manifestOf(pointer);
        lastManifestName = pointer.at("/manifest/name").asText();
        savedStates = lastManifest.get("states").asLong();
        if (savedStates > 0 && lastManifest.get("ranges").isEmpty()) {
            world.breaches.add("a checkpoint was committed without the states that it counts");
        }
        Map<String, List<String>> files = holdersOf(pointer);
        files.keySet().forEach(this::requireDurable);
        return files;
    }

    private Map<String, List<String>> holdersOf(JsonNode pointer) {
        Map<String, List<String>> files = new HashMap<>();
        files.put(
                pointer.at("/manifest/name").asText(),
                pointer.at("/manifest/holders").findValuesAsText("name"));
        for (JsonNode range : manifestOf(pointer).get("ranges")) {
            for (int number = range.get("first").asInt();
                    number < range.get("end").asInt();
                    number++) {
                files.put(
                        range.get("prefix").asText() + number,
                        range.get("holders").findValuesAsText("name"));
            }
        }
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
