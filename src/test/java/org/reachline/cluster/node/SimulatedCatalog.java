package org.reachline.cluster.node;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverMerger;
import org.reachline.catalog.leftover.Leftovers;
import org.reachline.cluster.schedule.Lead;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * A catalog that keeps its contract and no more. A deposed leader goes on believing that it leads, and reading its own
 * copy, until it tries to write or some seconds pass. A write that fails may have been applied.
 */
final class SimulatedCatalog {
    static final Leftovers NO_LEFTOVERS = new Leftovers() {
        @Override
        public CompletableFuture<Void> collect(
                LeftoverMerger merger, List<Peer> members, CompletableFuture<?> leadEnded) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public List<Leftover> known() {
            return List.of();
        }
    };

    final TreeMap<String, byte[]> durable = new TreeMap<>();
    private final SimulatedTime time;
    List<Peer> members;

    /** The members that the operator has named, if workers stand in for some. */
    Optional<List<Peer>> named = Optional.empty();

    long freeBytes = Long.MAX_VALUE;
    private final FenceWatch fence;
    private Term current;

    SimulatedCatalog(SimulatedTime time, List<Peer> members, FenceWatch fence) {
        this.time = time;
        this.members = members;
        this.fence = fence;
        current = new Term(members.getFirst(), 1);
    }

    Peer leader() {
        return current.holder;
    }

    void elect(Peer member) {
        elect(member, current.term + 1);
    }

    /** After a recovery, the term may be lower than the last. */
    void elect(Peer member, long term) {
        Term deposed = current;
        time.after(time.random.nextInt(3_000), () -> deposed.ended.complete(null));
        current = new Term(member, term);
    }

    /** Tells whether the process that led has died, so that there must be an election. */
    boolean vacant() {
        return current.ended.isDone();
    }

    /** Holds back the present leader's next writes. */
    void stall(long millis) {
        current.busyUntilMillis = time.nowMillis() + millis;
    }

    void crash(Peer node) {
        if (current.holder.equals(node)) {
            current.ended.complete(null);
        }
    }

    Catalog viewOf(Peer node, String id) {
        return new Catalog() {
            @Override
            public String id() {
                return id;
            }

            @Override
            public Optional<Lead> lead() {
                return Optional.<Lead>of(current).filter(_ -> current.holder.equals(node));
            }

            @Override
            public Optional<Peer> leader() {
                return Optional.of(current.holder).filter(_ -> members.contains(node));
            }

            @Override
            public List<Peer> members() {
                return members;
            }
        };
    }

    private final class Term implements Catalog.Lead {
        private final Peer holder;
        private final long term;
        private final TreeMap<String, byte[]> copy = new TreeMap<>(durable);
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        private long busyUntilMillis;

        Term(Peer holder, long term) {
            this.holder = holder;
            this.term = term;
        }

        @Override
        public long term() {
            return term;
        }

        @Override
        public CompletableFuture<Void> ended() {
            return ended;
        }

        @Override
        public Optional<byte[]> get(String key) {
            return Optional.ofNullable(copy.get(key));
        }

        @Override
        public SortedMap<String, byte[]> scan(String prefix) {
            return new TreeMap<>(copy.subMap(prefix, true, prefix + Character.MAX_VALUE, false));
        }

        @Override
        public SortedMap<String, Integer> sizes(String prefix) {
            return Maps.transformValues(scan(prefix), value -> value.length);
        }

        @Override
        public List<Peer> named(List<Peer> present) {
            return named.orElse(present);
        }

        @Override
        public long freeBytes() {
            return freeBytes;
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return inOrder(() -> {});
        }

        @Override
        public CompletableFuture<Void> write(Map<String, byte[]> puts, Set<String> deletes) {
            fence.writing(term + offset(), puts);
            return inOrder(() -> List.of(durable, copy).forEach(table -> {
                table.putAll(puts);
                table.keySet().removeAll(deletes);
            }));
        }

        private long offset() {
            return get("clock/term-offset")
                    .map(value -> Cbor.read(Arrays.copyOfRange(value, 1, value.length), Long.class))
                    .orElse(0L);
        }

        private CompletableFuture<Void> inOrder(Runnable effect) {
            CompletableFuture<Void> done = new CompletableFuture<>();
            busyUntilMillis = Math.max(busyUntilMillis, time.nowMillis() + time.random.nextInt(1, 20));
            time.after(busyUntilMillis - time.nowMillis(), () -> {
                if (equals(current)) {
                    effect.run();
                }
                if (equals(current) && !ended.isDone()) {
                    done.complete(null);
                } else {
                    ended.complete(null);
                    done.completeExceptionally(new IOException("no longer the leader"));
                }
            });
            return done;
        }
    }
}
