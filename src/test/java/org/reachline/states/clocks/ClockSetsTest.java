package org.reachline.states.clocks;

import static com.google.common.collect.Sets.difference;
import static com.google.common.collect.Sets.filter;
import static com.google.common.collect.Sets.union;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.states.clocks.PlainSets.forEachSeed;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** Compares each operation with what it means for plain sets of vectors. */
class ClockSetsTest {
    @Test
    void addingASetGivesTheUnionAndWhatWasNew() {
        forEachSeed(plain -> {
            Set<List<Long>> known = plain.vectors();
            Set<List<Long>> offered = plain.vectors();
            int both = plain.sets.union(plain.diagram(known), plain.diagram(offered));
            long added = plain.sets.addNew(plain.diagram(known), plain.diagram(offered));

            plain.assertMembers(both, union(known, offered));
            plain.assertMembers(ClockSets.unionOf(added), union(known, offered));
            plain.assertMembers(ClockSets.newOf(added), difference(offered, known));
            assertThat(ClockSets.newOf(plain.sets.addNew(both, plain.diagram(offered))))
                    .isEqualTo(EMPTY);
        });
    }

    @Test
    void pairsThatAreAddedTogetherMayRepeatAndDifferInTheirLevels() {
        forEachSeed(plain -> {
            List<Set<List<Long>>> drawn =
                    Stream.generate(plain::vectors).limit(4).toList();
            List<Set<List<Long>>> operands = new ArrayList<>();
            long[] pairs = new long[plain.random.nextInt(20) == 0 ? 150 : 6];
            int[] labels = plain.random.ints(pairs.length, 0, 3).toArray();
            for (int index = 0; index < pairs.length; index++) {
                Set<List<Long>> known = plain.random.nextInt(5) == 0 ? Set.of() : drawn.get(plain.random.nextInt(4));
                Set<List<Long>> offered = index % 3 == 0 ? plain.vectors() : drawn.get(plain.random.nextInt(4));
                for (int label = 0; label < labels[index]; label++) {
                    known = edited(known, vector -> vector.addFirst(1L));
                    offered = edited(offered, vector -> vector.addFirst(1L));
                }
                operands.addAll(List.of(known, offered));
                pairs[index] = ClockSets.pair(plain.diagram(known), plain.diagram(offered));
            }
            long[] unions = pairs.clone();
            plain.sets.addAll(unions, unions.length, false);
            plain.sets.addAll(pairs, pairs.length, true);

            for (int index = 0; index < pairs.length; index++) {
                Set<List<Long>> known = operands.get(2 * index);
                Set<List<Long>> offered = operands.get(2 * index + 1);
                int union = plain.sets.intern(plain.diagram(union(known, offered)));

                assertThat(ClockSets.unionOf(unions[index])).isEqualTo(union);
                assertThat(ClockSets.unionOf(pairs[index])).isEqualTo(union);
                plain.assertMembers(union, union(known, offered));
                plain.assertMembers(ClockSets.newOf(pairs[index]), difference(offered, known));
            }
        });
    }

    @Test
    void aNodeLongerThanAPageMayBeMadeTwiceAmongShortOnes() {
        DiagramSets sets = new PlainSets(0).sets;
        int count = NodeStore.PAGE_WORDS;
        int even = sets.members().setOf((member, _) -> 2L * member, count, 1);
        int again = sets.members().setOf((member, _) -> 2L * member, count, 1);
        int[] labelled =
                IntStream.range(0, count).map(label -> sets.label(again, label)).toArray();
        long added = sets.addNew(even, sets.members().setOf((member, _) -> 3L * member, count, 1));

        assertThat(IntStream.range(0, count)).allMatch(label -> sets.labelOf(labelled[label]) == label);
        assertThat(sets.intern(again)).isEqualTo(sets.intern(even));
        assertThat(sets.size(ClockSets.newOf(added))).isEqualTo(count - Math.ceilDiv(count, 3));
    }

    @Test
    void aRestrictionKeepsTheMembersInItsBox() {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            int set = plain.diagram(vectors);
            for (Box box : plain.boxes()) {
                Set<List<Long>> inside = filter(vectors, vector -> PlainSets.contains(box, vector));

                plain.assertMembers(plain.sets.restrict(set, box), inside);
                assertThat(plain.sets.meets(set, plain.sets.restriction(box))).isEqualTo(!inside.isEmpty());
            }
        });
    }

    @Test
    void aProjectionGuardsCapsAndDropsLevels() {
        forEachSeed(plain -> {
            Set<List<Long>> expected = plain.vectors();
            int set = plain.diagram(expected);
            Box guard = plain.box();
            expected = filter(expected, vector -> PlainSets.contains(guard, vector));
            Projection projection = Projection.IDENTITY;
            for (int level = plain.levels - 1; level >= 0; level--) {
                int index = level;
                if (plain.random.nextInt(3) == 0) {
                    projection = plain.sets.drop(guard.side(level), projection);
                    expected = edited(expected, vector -> vector.remove(index));
                } else {
                    long cap = plain.random.nextBoolean() ? plain.value(level) : INFINITY;
                    projection = plain.sets.keep(guard.side(level), cap, projection);
                    expected = edited(expected, vector -> vector.set(index, Math.min(cap, vector.get(index))));
                }
            }

            plain.assertMembers(plain.sets.project(set, projection), expected);
        });
    }

    @Test
    void anInsertedLevelHoldsACopiedValueOrZero() {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            int target = plain.random.nextInt(plain.levels + 1);
            int source = plain.random.nextInt(-1, target);
            Projection projection = plain.sets.insert(Projection.IDENTITY);
            for (int level = target - 1; level >= 0; level--) {
                projection = level == source
                        ? plain.sets.copy(projection)
                        : plain.sets.keep(Interval.ALL, INFINITY, projection);
            }

            plain.assertMembers(
                    plain.sets.project(plain.diagram(vectors), projection),
                    edited(vectors, vector -> vector.add(target, source < 0 ? 0 : vector.get(source))));
        });
    }

    @Test
    void timePassesUntilAMemberIsDueOrItsClocksHaveStopped() {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            long[] stops = IntStream.range(0, plain.levels)
                    .mapToLong(level -> plain.largest(level) + plain.random.nextInt(1, 9))
                    .toArray();
            List<Box> due = plain.boxes();
            List<Box> active =
                    Stream.concat(due.stream(), plain.boxes().stream()).toList();
            Set<List<Long>> passed = new HashSet<>();
            vectors.forEach(vector -> passed.addAll(PlainSets.momentsOf(vector, stops, due)));
            int every = plain.sets.moments(
                    plain.diagram(vectors), plain.sets.waitRule(stops, due, List.of(Box.all(stops.length))));
            int wanted = plain.sets.moments(plain.diagram(vectors), plain.sets.waitRule(stops, due, active));

            plain.assertMembers(every, passed);
            plain.assertMembers(plain.sets.union(wanted, every), passed);
            assertThat(filter(passed, moment -> inAny(active, moment))).allMatch(moment -> plain.has(wanted, moment));
        });
    }

    @Test
    void timeJumpsOverALongWaitInWhichNothingHappens() {
        PlainSets plain = new PlainSets(0);
        long end = Integer.MAX_VALUE;
        Box due = Box.all(2).meet(1, Interval.from(end));
        int start = plain.diagram(Set.of(List.of(0L, 5L), List.of(3L, 0L)));
        int moments = plain.sets.moments(start, plain.sets.waitRule(new long[] {end, end}, List.of(due), List.of(due)));

        assertThat(plain.sets.size(moments)).isLessThan(10);
        plain.assertMembers(plain.sets.restrict(moments, due), Set.of(List.of(end - 5, end), List.of(end, end)));
        assertThat(plain.sets.count(start, plain.sets.momentQuery(-1, List.of(due), due), Interval.ALL))
                .isEqualTo(2);
    }

    @Test
    void scatteredMembersWaitForLongTimersInLinearWork() {
        PlainSets plain = new PlainSets(0);
        long end = 1_000_000;
        long[][] members = new long[3000][];
        Arrays.setAll(members, _ -> plain.random.longs(3, 0, end).toArray());
        List<Box> due = IntStream.range(0, 3)
                .mapToObj(level -> Box.all(3).meet(level, Interval.from(end)))
                .toList();
        int start = plain.sets.members().setOf((member, level) -> members[member][level], members.length, 3);
        int moments = plain.sets.moments(start, plain.sets.waitRule(new long[] {end, end, end}, due, due));

        assertThat(plain.sets.work()).isLessThan(500L * members.length);
        for (long[] member : members) {
            long wait = end - LongStream.of(member).max().orElseThrow();
            long[] last = LongStream.of(member).map(value -> value + wait).toArray();
            assertThat(plain.sets.members().contains(moments, last)).isTrue();
        }
        assertThat(due.stream()
                        .mapToLong(box -> plain.sets.size(plain.sets.restrict(moments, box)))
                        .sum())
                .isEqualTo(members.length);
    }

    @Test
    void aQueryCountsThePairsOfAMemberAndAWait() {
        forEachSeed(plain -> {
            int absent = plain.random.nextInt(-1, plain.levels);
            Set<List<Long>> vectors =
                    absent < 0 ? plain.vectors() : edited(plain.vectors(), vector -> vector.set(absent, 0L));
            List<Box> due = plain.boxes();
            Box guard = plain.box();
            Interval waits = new Interval(plain.random.nextInt(3), plain.random.nextInt(2, 150));
            long pairs = 0;
            for (List<Long> vector : vectors) {
                for (long wait = 0;
                        wait <= waits.high() && (wait == 0 || !inAny(due, after(vector, wait - 1)));
                        wait++) {
                    pairs += waits.contains(wait) && PlainSets.contains(guard, after(vector, wait)) ? 1 : 0;
                }
            }
            int set = plain.diagram(absent < 0 ? vectors : edited(vectors, vector -> vector.remove(absent)));

            assertThat(plain.sets.count(set, plain.sets.momentQuery(absent, due, guard), waits))
                    .isEqualTo(pairs);
        });
    }

    @Test
    void thePickedMemberHasTheProperty() {
        forEachSeed(plain -> {
            Set<List<Long>> vectors = plain.vectors();
            List<Long> wanted = List.copyOf(vectors).get(plain.random.nextInt(vectors.size()));

            assertThat(plain.sets.pick(plain.diagram(vectors), subset -> plain.has(subset, wanted)))
                    .isEqualTo(Longs.toArray(wanted));
        });
    }

    @Test
    void writtenSetsAreReadBackInAnotherStoreThatCollectsMeanwhile() {
        forEachSeed(plain -> {
            Set<List<Long>> repeated = plain.vectors();
            PlainSets other = new PlainSets(0);
            NodeWriter writer = plain.sets.newWriter();
            NodeReader reader = other.sets.newReader();
            int length = 0;
            for (Set<List<Long>> vectors : List.of(repeated, plain.vectors(), repeated)) {
                NumberWriter out = new NumberWriter();
                writer.writeLabelled(
                        plain.sets.intern(plain.sets.label(plain.diagram(vectors), 7)),
                        out,
                        label -> out.write(label + 1));
                NumberReader in = new NumberReader(out.toBytes());
                int read = reader.readLabelled(in, in::readInt);
                length = out.length();

                assertThat(other.sets.labelOf(read)).isEqualTo(8);
                other.assertMembers(other.sets.unlabel(read), vectors);
                other.sets.intern(other.diagram(other.vectors()));
                reader.internKnown();
                other.sets.collect(List.of(other.sets), reader, new Crew());
            }
            assertThat(length).isLessThanOrEqualTo(2);
        });
    }

    @Test
    void equalSetsAreOneOnceInternedAndCollectionsKeepTheirRoots() {
        forEachSeed(plain -> {
            List<Set<List<Long>>> expected = new ArrayList<>();
            List<Integer> roots = new ArrayList<>();
            for (int round = 0; round < 3; round++) {
                // Now and then, the nodes fill several pages.
                int count = plain.random.nextInt(40) == 0 ? 400 : plain.random.nextInt(1, 12);
                for (int added = 0; added < count; added++) {
                    expected.add(plain.vectors());
                    roots.add(plain.sets.intern(plain.diagram(expected.getLast())));
                    plain.sets.intern(plain.diagram(plain.vectors()));
                    plain.sets.tidy();
                }
                plain.sets.collect(List.of(plain.sets), keep -> roots.replaceAll(keep::applyAsInt), new Crew());

                assertThat(plain.sets.intern(
                                plain.diagram(List.copyOf(expected.getFirst()).reversed())))
                        .isEqualTo(roots.getFirst());
            }
            for (int index = 0; index < roots.size(); index++) {
                plain.assertMembers(roots.get(index), expected.get(index));
            }
        });
    }

    private static Set<List<Long>> edited(Set<List<Long>> vectors, Consumer<List<Long>> edit) {
        return vectors.stream()
                .map(vector -> {
                    List<Long> copy = new ArrayList<>(vector);
                    edit.accept(copy);
                    return copy;
                })
                .collect(toSet());
    }

    private static List<Long> after(List<Long> vector, long wait) {
        return vector.stream().map(value -> value + wait).toList();
    }

    private static boolean inAny(List<Box> boxes, List<Long> vector) {
        return boxes.stream().anyMatch(box -> PlainSets.contains(box, vector));
    }
}
