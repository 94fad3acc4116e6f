package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.shard.Division;
import org.reachline.shard.Sample;
import org.reachline.shard.ShardMap;
import org.reachline.store.NumberReader;
import org.reachline.symbolic.MarkingKeys;

/**
 * Chooses the places of a {@link ShardFunction} from a sample of edges.
 *
 * <p>A set that changes owner must be written, sent and read, and meets none of the nodes that its old owner has cached.
 * So places are added greedily, each time the one that divides the work best for the further edges that it cuts, until
 * two random pieces of work seldom share a shard. Buffers and other slow places are found this way.
 */
final class PlaceSelection {
    /** How many equally busy shards an owner should have, so that its load is steady. */
    private static final double SHARDS_PER_OWNER = 2;

    /** The current places stay while they give this part of the shards that are wanted. */
    private static final double TOLERANCE = 0.5;

    private static final double LEAST_CUT = 0.002;
    private static final double LEAST_GAIN = 0.02;

    /** Each edge's part of the work, and the hash of its source under the places so far. */
    private final double[] weights;

    private final long[] hashes;
    private final BitSet cut = new BitSet();
    private final BitSet chosen = new BitSet();
    private final Map<Integer, Column> columns = new TreeMap<>();
    private final Long2DoubleOpenHashMap weightByHash = new Long2DoubleOpenHashMap();

    /** One class of places: its tokens in each edge's source, and the edges that change them. */
    private record Column(int placeClass, int[] tokens, BitSet changing) {}

    PlaceSelection(MarkingKeys keys, List<Sample> samples) {
        List<State> ends = new ArrayList<>();
        DoubleArrayList work = new DoubleArrayList();
        for (Sample sample : samples) {
            NumberReader in = new NumberReader(sample.content());
            KeyCodec codec = new KeyCodec();
            int before = ends.size();
            while (!in.atEnd()) {
                ends.add(keys.unpack(codec.read(in)));
            }
            int edges = (ends.size() - before) / 2;
            for (int edge = 0; edge < edges; edge++) {
                work.add((sample.work() + 1.0) / edges);
            }
        }
        double total = work.doubleStream().sum();
        weights = work.doubleStream().map(part -> part / total).toArray();
        hashes = new long[weights.length];
        for (int edge = 0; edge < weights.length; edge++) {
            tabulate(keys, edge, ends.get(2 * edge), ends.get(2 * edge + 1));
        }
    }

    private void tabulate(MarkingKeys keys, int edge, State source, State target) {
        boolean switches = source.configuration() != target.configuration();
        for (int place = 0; place < source.marking().length; place++) {
            int tokens = source.marking()[place];
            boolean changes = !switches && tokens != target.marking()[place];
            if (tokens > 0 || changes) {
                Column column = columns.computeIfAbsent(
                        keys.order().classOf(source.configuration(), place),
                        placeClass -> new Column(placeClass, new int[weights.length], new BitSet()));
                column.tokens()[edge] = tokens;
                column.changing().set(edge, changes);
            }
        }
    }

    Division divide(int owners, byte[] currentFunction) {
        double wanted = 1 / (SHARDS_PER_OWNER * owners);
        BitSet current = BitSet.valueOf(currentFunction);
        chooseOnly(current);
        if (weights.length == 0 || (!current.isEmpty() && collisions(null) <= wanted / TOLERANCE)) {
            return new Division(currentFunction, shares());
        }
        double before = current.isEmpty() ? 1 : collisions(null);
        chooseOnly(new BitSet());
        double collisions = 1;
        while (collisions > wanted && chooseBest(collisions)) {
            collisions = collisions(null);
        }
        if (!current.isEmpty() && collisions > before * TOLERANCE) {
            chooseOnly(current);
            return new Division(currentFunction, shares());
        }
        return new Division(chosen.toByteArray(), shares());
    }

    private void chooseOnly(BitSet placeClasses) {
        chosen.clear();
        cut.clear();
        Arrays.fill(hashes, 0);
        columns.values().stream()
                .filter(column -> placeClasses.get(column.placeClass()))
                .forEach(this::choose);
    }

    private boolean chooseBest(double collisions) {
        Column best = null;
        double bestScore = 0;
        for (Column column : columns.values()) {
            if (chosen.get(column.placeClass())) {
                continue;
            }
            double gain = Math.log(collisions / collisions(column));
            double furtherCut = LEAST_CUT;
            for (int edge = column.changing().nextSetBit(0);
                    edge >= 0;
                    edge = column.changing().nextSetBit(edge + 1)) {
                furtherCut += cut.get(edge) ? 0 : weights[edge];
            }
            if (gain > LEAST_GAIN && gain / furtherCut > bestScore) {
                best = column;
                bestScore = gain / furtherCut;
            }
        }
        if (best != null) {
            choose(best);
        }
        return best != null;
    }

    private void choose(Column column) {
        chosen.set(column.placeClass());
        cut.or(column.changing());
        for (int edge = 0; edge < hashes.length; edge++) {
            hashes[edge] += ShardFunction.factorOf(column.placeClass()) * column.tokens()[edge];
        }
    }

    /** Returns the chance that two different edges of the sample start in one shard, were a further column chosen. */
    private double collisions(@Nullable Column further) {
        weightByHash.clear();
        long factor = further == null ? 0 : ShardFunction.factorOf(further.placeClass());
        double pairs = 0;
        for (int edge = 0; edge < hashes.length; edge++) {
            long hash = hashes[edge] + (further == null ? 0 : factor * further.tokens()[edge]);
            pairs += 2 * weights[edge] * weightByHash.addTo(hash, weights[edge]);
        }
        return pairs + 1.0 / ShardMap.SHARDS;
    }

    /** A shard that the sample met only once may be no busier than those that it missed, so all share that work. */
    private double[] shares() {
        double[] shares = new double[ShardMap.SHARDS];
        BitSet met = new BitSet();
        double unexplained = 1;
        for (int edge = 0; edge < hashes.length; edge++) {
            int shard = ShardFunction.shardOfHash(hashes[edge]);
            if (met.get(shard)) {
                shares[shard] += weights[edge];
                unexplained -= weights[edge];
            }
            met.set(shard);
        }
        for (int shard = 0; shard < shares.length; shard++) {
            shares[shard] += unexplained / shares.length;
        }
        return shares;
    }
}
