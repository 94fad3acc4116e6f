package org.reachline.states.clocks;

import static com.google.common.collect.Sets.filter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.states.clocks.PlainSets.forEachSeed;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each backward operation with what it means for plain sets of vectors. */
class BackwardSetsTest {
    @Test
    void aSetFallsIntoItsIntersectionWithAnotherAndItsDifference() {
        forEachSeed(plain -> {
            Set<List<Long>> one = plain.vectors();
            Set<List<Long>> other = plain.vectors();
            one.stream().filter(_ -> plain.random.nextBoolean()).forEach(other::add);
            BackwardSets backward = plain.sets.backward();

            plain.assertMembers(
                    backward.intersection(plain.diagram(one), plain.diagram(other)), filter(one, other::contains));
            plain.assertMembers(
                    backward.difference(plain.diagram(one), plain.diagram(other)),
                    filter(one, vector -> !other.contains(vector)));
        });
    }

    @Test
    void aPreimageHasTheValuesThatAreProjectedIntoTheSet() {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            Projection copying = copying(plain);
            Projection forgetting = forgetting(plain);
            ToIntFunction<Collection<List<Long>>> imageOf =
                    some -> plain.sets.project(plain.sets.project(plain.diagram(some), copying), forgetting);
            int target = imageOf.applyAsInt(
                    vectors.stream().filter(_ -> plain.random.nextInt(3) == 0).toList());
            BackwardSets backward = plain.sets.backward();
            int preimage = backward.preimage(backward.preimage(target, forgetting), copying);

            plain.assertMembers(
                    backward.intersection(plain.diagram(vectors), preimage),
                    filter(
                            vectors,
                            vector -> backward.intersection(imageOf.applyAsInt(List.of(vector)), target) != EMPTY));
        });
    }

    /** Adds a level at the bottom, with a copy of another or with 0. */
    private static Projection copying(PlainSets plain) {
        int source = plain.random.nextInt(-1, plain.levels);
        Projection projection = plain.sets.insert(Projection.IDENTITY);
        for (int level = plain.levels - 1; level >= 0; level--) {
            projection =
                    level == source ? plain.sets.copy(projection) : plain.sets.keep(Interval.ALL, INFINITY, projection);
        }
        return projection;
    }

    private static Projection forgetting(PlainSets plain) {
        Box guard = plain.box();
        Projection projection = Projection.IDENTITY;
        for (int level = plain.levels - 1; level >= 0; level--) {
            long cap = plain.random.nextBoolean() ? plain.value(level) : INFINITY;
            projection = plain.random.nextInt(3) == 0
                    ? plain.sets.drop(guard.side(level), projection)
                    : plain.sets.keep(guard.side(level), cap, projection);
        }
        return projection;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberReachesAGoalThatItPassesAndTakesAsLongAsItsLastMomentThere(boolean mustWait) {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            long[] stops = IntStream.range(0, plain.levels)
                    .mapToLong(level -> plain.largest(level) + plain.random.nextInt(4))
                    .toArray();
            List<Box> due = plain.boxes();
            Box wanted = plain.box();
            Set<List<Long>> timed = new HashSet<>();
            Set<List<Long>> reaching = new HashSet<>();
            for (List<Long> vector : vectors) {
                List<List<Long>> moments = PlainSets.momentsOf(vector, stops, due);
                for (int wait = mustWait ? 1 : 0; wait < moments.size(); wait++) {
                    for (long time = 0; time <= wait && PlainSets.contains(wanted, moments.get(wait)); time++) {
                        reaching.add(vector);
                        timed.add(
                                Stream.concat(vector.stream(), Stream.of(time)).toList());
                    }
                }
            }
            BackwardSets backward = plain.sets.backward();
            WaitRule rule = plain.sets.waitRule(stops, due, due);
            int set = plain.diagram(vectors);

            plain.assertMembers(
                    backward.reaching(set, backward.setOf(wanted), rule, stops, mustWait, WaitEffect.ADDS), reaching);
            plain.assertMembers(
                    backward.reaching(set, backward.setOf(wanted, 0), rule, stops, mustWait, WaitEffect.ADDS), timed);
        });
    }

    @Test
    void aLongWaitIsNotGoneThroughUnitByUnit() {
        PlainSets plain = new PlainSets(0);
        long end = Integer.MAX_VALUE;
        long[] stops = {end, end};
        Box due = Box.all(2).meet(1, Interval.from(end));
        BackwardSets backward = plain.sets.backward();
        int reaching = backward.reaching(
                plain.diagram(Set.of(List.of(0L, 5L), List.of(3L, 0L))),
                backward.setOf(due.meet(0, Interval.from(end))),
                plain.sets.waitRule(stops, List.of(due), List.of(due)),
                stops,
                false,
                WaitEffect.ADDS);

        plain.assertMembers(reaching, Set.of(List.of(3L, 0L)));
        assertThat(plain.sets.work()).isLessThan(1_000);
    }
}
