package org.reachline.explore.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.transport.Peer;

/** Deals shards out to owners by their speeds, and leaves each with its present owner if that has room. */
final class ShardDealer {
    /** Stands for a shard's owner if it must move anyway. */
    static final short NOBODY = -1;

    private static final double SLACK = 1.03;

    /** A piece that would take its owner beyond this many times its part is halved. That happens where owners are nearly as many as groups. */
    private static final double MOST_OVERLOAD = 1.25;

    /** Some shards in a row, which are dealt together. */
    private record Piece(int first, int count, double share) {
        static final Comparator<Piece> LARGEST_FIRST =
                Comparator.comparingDouble(Piece::share).reversed().thenComparingInt(Piece::first);

        static Piece of(double[] shares, int first, int count) {
            double share = 0;
            for (int shard = first; shard < first + count; shard++) {
                share += shares[shard];
            }
            return new Piece(first, count, share);
        }

        List<Piece> halves(double[] shares) {
            return List.of(of(shares, first, count / 2), of(shares, first + count / 2, count / 2));
        }
    }

    private ShardDealer() {}

    /**
     * A group of shards is halved only while no owner has room for it, since its halves repeat each other's work.
     * The pieces that have shown no work are dealt out apart from the others, since the work will move on to them.
     *
     * @param speeds each owner's part of the group's speed
     * @param present each shard's present owner, or {@link #NOBODY}
     */
    static short[] deal(Division division, double[] speeds, short[] present) {
        double least = Arrays.stream(division.shares()).min().orElseThrow();
        List<Piece> quiet = new ArrayList<>();
        List<Piece> busy = new ArrayList<>();

        for (int first = 0; first < ShardMap.SHARDS; first += division.groupSize()) {
            double most = Arrays.stream(division.shares(), first, first + division.groupSize())
                    .max()
                    .orElseThrow();
            cut(Piece.of(division.shares(), first, division.groupSize()), division.shares(), 1.0 / speeds.length)
                    .forEach((most > least ? busy : quiet)::add);
        }

        short[] owners = present.clone();
        deal(quiet, division.shares(), speeds, owners);
        deal(busy, division.shares(), speeds, owners);
        return owners;
    }

    /** Deals out shards that have no owner yet, to equally fast owners. */
    static ShardMap dealAnew(Division division, int owners) {
        double[] speeds = new double[owners];
        Arrays.fill(speeds, 1.0 / owners);
        return new ShardMap(division.function(), deal(division, speeds, unowned()));
    }

    /**
     * Gives each node a part of every group of shards in proportion to its room, whatever its number of owners. That fills the nodes alike,
     * whichever groups come to hold the states.
     */
    static short[] dealByRoom(
            List<SearchParty> owners, ToLongFunction<Peer> roomBytes, int groupSize, short[] present) {
        Map<Peer, List<Integer>> byNode = IntStream.range(0, owners.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        owner -> owners.get(owner).node(), LinkedHashMap::new, Collectors.toList()));
        List<List<Integer>> nodes = List.copyOf(byNode.values());
        long[] bytes = byNode.keySet().stream().mapToLong(roomBytes).toArray();
        int[] given = new int[bytes.length];
        PriorityQueue<Integer> emptiest = new PriorityQueue<>(
                Comparator.<Integer>comparingDouble(node -> (given[node] + 1.0) / (double) bytes[node])
                        .thenComparingInt(node -> node));
        IntStream.range(0, bytes.length).forEach(emptiest::add);
        short[] dealt = new short[ShardMap.SHARDS];
        for (int first = 0; first < dealt.length; first += groupSize) {
            int[] room = new int[owners.size()];
            for (int shard = first; shard < first + groupSize; shard++) {
                int node = emptiest.remove();
                room[nodes.get(node).get(given[node]++ % nodes.get(node).size())]++;
                emptiest.add(node);
            }
            for (int shard = first; shard < first + groupSize; shard++) {
                dealt[shard] = present[shard] != NOBODY && room[present[shard]]-- > 0 ? present[shard] : NOBODY;
            }
            short owner = 0;
            for (int shard = first; shard < first + groupSize; shard++) {
                if (dealt[shard] == NOBODY) {
                    while (room[owner]-- <= 0) {
                        owner++;
                    }
                    dealt[shard] = owner;
                }
            }
        }
        return dealt;
    }

    /** Does the same for shards that have no owner yet. They divide the markings by a hash of all their bits. */
    static ShardMap dealByRoom(List<SearchParty> owners, ToLongFunction<Peer> roomBytes) {
        return new ShardMap(new byte[0], dealByRoom(owners, roomBytes, 1, unowned()));
    }

    private static short[] unowned() {
        short[] present = new short[ShardMap.SHARDS];
        Arrays.fill(present, NOBODY);
        return present;
    }

    /** Returns the time that the slowest owner needs for its part, where the whole group needs 1 at best. */
    static double makespan(double[] shares, double[] speeds, short[] owners) {
        double[] loads = new double[speeds.length];
        for (int shard = 0; shard < owners.length; shard++) {
            loads[owners[shard]] += shares[shard];
        }
        return IntStream.range(0, loads.length)
                .mapToDouble(owner -> loads[owner] / speeds[owner])
                .max()
                .orElseThrow();
    }

    private static Stream<Piece> cut(Piece piece, double[] shares, double largest) {
        return piece.share() <= largest || piece.count() == 1
                ? Stream.of(piece)
                : piece.halves(shares).stream().flatMap(half -> cut(half, shares, largest));
    }

    private static void deal(List<Piece> pieces, double[] shares, double[] speeds, short[] owners) {
        double total = pieces.stream().mapToDouble(Piece::share).sum();
        double[] loads = new double[speeds.length];
        PriorityQueue<Piece> moving = new PriorityQueue<>(Piece.LARGEST_FIRST);
        pieces.sort(Piece.LARGEST_FIRST);
        for (Piece piece : pieces) {
            int owner = owners[piece.first()];
            if (owner != NOBODY
                    && ((loads[owner] == 0 && piece.share() <= MOST_OVERLOAD * speeds[owner])
                            || loads[owner] + piece.share() <= SLACK * total * speeds[owner])) {
                give(piece, owner, loads, owners);
            } else {
                moving.add(piece);
            }
        }
        PriorityQueue<Integer> leastLoaded =
                new PriorityQueue<>(Comparator.<Integer>comparingDouble(owner -> loads[owner] / speeds[owner])
                        .thenComparingDouble(owner -> -speeds[owner]));
        IntStream.range(0, speeds.length).forEach(leastLoaded::add);
        for (Piece piece; (piece = moving.poll()) != null; ) {
            int owner = leastLoaded.remove();
            if (piece.count() > 1 && loads[owner] + piece.share() > MOST_OVERLOAD * speeds[owner]) {
                moving.addAll(piece.halves(shares));
            } else {
                give(piece, owner, loads, owners);
            }
            leastLoaded.add(owner);
        }
    }

    private static void give(Piece piece, int owner, double[] loads, short[] owners) {
        loads[owner] += piece.share();
        Arrays.fill(owners, piece.first(), piece.first() + piece.count(), (short) owner);
    }
}
