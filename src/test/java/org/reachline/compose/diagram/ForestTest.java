package org.reachline.compose.diagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests the forest on sets and relations that no model would give. */
class ForestTest {
    private static final int ROUNDS = 2_000;
    private static final int LEVELS = 4;
    private static final int VALUES = 5;

    private final Forest forest = new Forest(new Meter(List.of(), () -> {}), 1 << 14);
    private final Relations relations = new Relations(forest);
    private final RelationImages images = new RelationImages(forest);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void absorbingGivesTheUnionAndWhatIsNew() {
        for (int round = 0; round < ROUNDS; round++) {
            int known = randomSet(random.nextInt(200));
            int more = randomSet(random.nextInt(20));
            long grown = forest.sets.absorb(known, more);
            assertThat(SetOperations.whole(grown)).isEqualTo(forest.union(known, more));
            assertThat(SetOperations.added(grown)).isEqualTo(forest.difference(more, known));
        }
    }

    @Test
    void reachesWhatStepsAndTicksReachOneByOne() {
        int large = 0;
        for (int round = 0; round < ROUNDS; round++) {
            List<Optional<Relation>> byLevel = IntStream.range(0, LEVELS)
                    .mapToObj(level -> Optional.of(relations.union(List.of(randomStep(level), randomStep(level)))))
                    .toList();
            Relation tick = randomTick(0);
            Saturation steps = new Saturation(forest, relations, byLevel);
            try (Forest.Root expected = forest.hold(Forest.EMPTY)) {
                // The second start is added to a set that is closed already.
                for (int starts = 0; starts < 2; starts++) {
                    int start = randomSet(1);
                    int known = expected.get();
                    expected.set(iterate(forest.union(known, start), byLevel, tick));
                    int reached = new TimeSaturation(forest, steps, new TimeSaturation.Milestones() {})
                            .close(forest.union(known, steps.close(start)), known, tick);
                    assertThat(reached).as("round %d", round).isEqualTo(expected.get());
                }
                large += new Counter(forest).size(expected.get()).intValue() > 50 ? 1 : 0;
            }
        }
        assertThat(large).isGreaterThan(ROUNDS / 4);
    }

    @Test
    void keepsSetsOfManyPagesThroughCollections() {
        int width = 100_000;
        List<Forest.Root> kept = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            kept.add(forest.hold(wide(round, width)));
            if (round % 3 > 0) {
                kept.removeLast().close();
            }
            forest.tidy();
        }
        assertThat(forest.nodes.usedBytes()).isLessThan(40L * width * 2 * Integer.BYTES);
        for (int index = 0; index < kept.size(); index++) {
            assertThat(kept.get(index).get()).isEqualTo(wide(3 * index, width));
        }
    }

    private int wide(int last, int width) {
        int child = forest.singleton(new int[] {last});
        NodeBuilder node = forest.open();
        IntStream.range(0, width).forEach(value -> node.add(value, child));
        return forest.finish(node);
    }

    private int iterate(int start, List<Optional<Relation>> byLevel, Relation tick) {
        List<Relation> all = new ArrayList<>();
        for (Optional<Relation> relation : byLevel.reversed()) {
            all.replaceAll(relations::above);
            relation.ifPresent(all::add);
        }
        all.add(tick);
        int set = start;
        for (int before = Forest.EMPTY; set != before; ) {
            before = set;
            for (Relation relation : all) {
                set = forest.union(set, images.image(set, relation));
            }
        }
        return set;
    }

    private int randomSet(int vectors) {
        return Stream.generate(() -> random.ints(LEVELS, 0, VALUES).toArray())
                .limit(vectors)
                .map(forest::singleton)
                .reduce(Forest.EMPTY, forest::union);
    }

    /** Many of its arcs only test a value, so that scopes differ from value to value. */
    private Relation randomStep(int level) {
        Relation below = level == LEVELS - 1 || random.nextInt(4) == 0 ? Relation.IDENTITY : randomStep(level + 1);
        return table(level == LEVELS - 1 ? 4 : 2, List.of(below));
    }

    private Relation randomTick(int level) {
        return level == LEVELS ? Relation.IDENTITY : table(1, List.of(randomTick(level + 1), randomTick(level + 1)));
    }

    /** Gives fewer values an arc the greater {@code rarity} is. An arc leaves its value alone half of the time. */
    private Relation table(int rarity, List<Relation> below) {
        List<Arc> arcs = IntStream.range(0, VALUES)
                .mapToObj(value -> random.nextInt(rarity + 1) >= 2 || random.nextInt(4 * VALUES) == 0
                        ? Arc.END
                        : Arc.to(
                                random.nextBoolean() ? value : random.nextInt(VALUES),
                                below.get(random.nextInt(below.size()))))
                .toList();
        return relations.of(arcs::get);
    }
}
