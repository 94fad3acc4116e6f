package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.testing.MemoryNetwork;

/**
 * A seeded model of the rule in {@link RestartPermit}, with Raft's elections and lost entries, and without messages. After each acknowledgement it
 * tries every power cut: any one member is away, and any minority's worth of disks, of members or witnesses, is back at any of its earlier states.
 * Those are never most of the named members, which come first, unless that is a single disk.
 */
class RestartPermitModelTest {
    private static final int HISTORIES = 400;
    private static final int STEPS = 60;

    /** A part of the rule that is left out. */
    enum Flaw {
        NONE,
        A_MAJORITY_IS_ENOUGH,
        WITNESSES_ARE_NOT_HEARD,
        ONE_WITNESS_IS_ENOUGH,
        AN_EMPTY_DISK_COUNTS,
        NO_GRANT_IS_NEEDED,
        GRANTED_IN_ONE_STEP,
        ENDED_IN_ONE_STEP
    }

    private enum Permit {
        ABSENT,
        WRITTEN,
        GRANTED,
        ENDING
    }

    /** A log, as its last entry. */
    private record Log(@Nullable Log before, int term, int index, Permit permit) {
        static final Comparator<Log> ORDER = Comparator.comparingInt(Log::term).thenComparingInt(Log::index);

        boolean holds(Log entry) {
            return index > entry.index ? before.holds(entry) : index == entry.index && term == entry.term;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, 3, 1", "2, 3, 1", "3, 3, 1", "3, 3, 2", "3, 4, 1", "3, 5, 0", "3, 5, 2", "4, 4, 1", "5, 5, 1", "5, 5, 2"
    })
    void noFoundingWithoutAMemberLacksAnAcknowledgedWrite(int named, int members, int witnesses) {
        List<Model> runs = runs(named, members, witnesses, Flaw.NONE);

        assertThat(runs).noneMatch(run -> run.denials > 0);
        assertThat(runs.stream().mapToLong(run -> run.foundings).sum()).isGreaterThan(HISTORIES);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void eachPartOfTheRuleIsNeeded(Flaw flaw) {
        assertThat(runs(3, 3, flaw == Flaw.ONE_WITNESS_IS_ENOUGH ? 2 : 1, flaw)).anyMatch(run -> run.denials > 0);
        assertThat(runs(5, 5, 2, flaw)).anyMatch(run -> run.denials > 0);
    }

    private static List<Model> runs(int named, int members, int witnesses, Flaw flaw) {
        return LongStream.range(0, HISTORIES)
                .mapToObj(seed -> new Model(named, members, witnesses, flaw, new SplittableRandom(seed)))
                .toList();
    }

    private static final class Model {
        long foundings;
        long denials;

        private final int members;
        private final int images;
        private final int named;
        private final RestartPermit rule;
        private final Flaw flaw;
        private final SplittableRandom random;

        /** All that each disk has held, the latest last. The witnesses follow the members, and use only the position of a log. */
        private final List<List<Log>> disks = new ArrayList<>();

        private int leader;
        private int term = 1;
        private Log acknowledged = new Log(null, 1, 0, Permit.ABSENT);

        /** Whether this leader has written the permit's present state itself. It takes a second step only after its own first. */
        private boolean isOwnStep;

        Model(int named, int members, int witnesses, Flaw flaw, SplittableRandom random) {
            this.members = members;
            this.flaw = flaw;
            this.random = random;
            this.named = named;
            images = members / 2;
            Group all = new Group(namesOf(IntStream.range(0, members)).stream()
                    .map(MemoryNetwork::peer)
                    .toList());
            rule = new RestartPermit("", 1, all, namesOf(IntStream.range(0, named)), List.of(), true);
            for (int node = 0; node < members + witnesses; node++) {
                disks.add(new ArrayList<>(List.of(acknowledged)));
            }
            for (int step = 0; step < STEPS; step++) {
                if (random.nextInt(8) == 0) {
                    elect(random.nextInt(members));
                } else if (log(leader).equals(acknowledged)) {
                    append();
                } else {
                    replicateTo(random.nextInt(disks.size()));
                }
            }
        }

        private void elect(int candidate) {
            Log own = log(candidate);
            if (IntStream.range(0, members)
                            .filter(voter -> Log.ORDER.compare(log(voter), own) <= 0)
                            .count()
                    > members / 2) {
                leader = candidate;
                isOwnStep = false;
                store(leader, new Log(own, ++term, own.index + 1, own.permit));
            }
        }

        private void append() {
            Log last = log(leader);
            Permit next = switch (last.permit) {
                case ABSENT -> flaw == Flaw.GRANTED_IN_ONE_STEP ? Permit.GRANTED : Permit.WRITTEN;
                case WRITTEN -> isOwnStep ? Permit.GRANTED : Permit.ENDING;
                case GRANTED -> flaw == Flaw.ENDED_IN_ONE_STEP ? Permit.ABSENT : Permit.ENDING;
                case ENDING -> isOwnStep ? Permit.ABSENT : Permit.ENDING;
            };
            boolean isJob = random.nextInt(3) == 0;
            isOwnStep |= !isJob;
            store(leader, new Log(last, term, last.index + 1, isJob ? last.permit : next));
        }

        private void replicateTo(int node) {
            Log last = log(leader);
            if (node < members || holders(0, members).size() > members / 2) {
                store(node, last);
            }
            boolean needsMore = last.permit != Permit.ABSENT && flaw != Flaw.A_MAJORITY_IS_ENOUGH;
            Set<String> held = holders(0, members);
            boolean isAttested = !holders(members, disks.size()).isEmpty();
            if (held.size() > members / 2 && (!needsMore || rule.isMetBy(held, isAttested))) {
                acknowledged = last;
                tryEveryPowerCut();
            }
        }

        private void tryEveryPowerCut() {
            Set<Integer> nodes =
                    new HashSet<>(IntStream.range(0, disks.size()).boxed().toList());
            for (Set<Integer> older : Sets.combinations(nodes, images)) {
                if (older.stream().filter(node -> node < named).count() > Math.max(1, named / 2)) {
                    continue;
                }
                List<List<Log>> choices = IntStream.range(0, disks.size())
                        .mapToObj(node -> older.contains(node) ? disks.get(node) : List.of(log(node)))
                        .toList();
                for (List<Log> found : Lists.cartesianProduct(choices)) {
                    IntStream.range(0, members).forEach(absent -> foundWithout(absent, found));
                }
            }
        }

        private void foundWithout(int absent, List<Log> found) {
            Log best = found.get(absent == 0 ? 1 : 0);
            for (int member = 0; member < members; member++) {
                boolean isRead = member != absent && !(flaw == Flaw.AN_EMPTY_DISK_COUNTS && member == members - 1);
                best = isRead && Log.ORDER.compare(found.get(member), best) > 0 ? found.get(member) : best;
            }
            boolean goesAhead =
                    flaw == Flaw.NO_GRANT_IS_NEEDED ? best.permit != Permit.ABSENT : best.permit == Permit.GRANTED;
            int heard = switch (flaw) {
                case WITNESSES_ARE_NOT_HEARD -> 0;
                case ONE_WITNESS_IS_ENOUGH -> 1;
                default -> found.size() - members;
            };
            for (int witness = members; witness < members + heard; witness++) {
                goesAhead &= Log.ORDER.compare(found.get(witness), best) <= 0;
            }
            foundings += goesAhead ? 1 : 0;
            denials += goesAhead && !best.holds(acknowledged) ? 1 : 0;
        }

        private Set<String> holders(int from, int to) {
            return namesOf(IntStream.range(from, to).filter(node -> log(node).equals(log(leader))));
        }

        private static Set<String> namesOf(IntStream nodes) {
            return nodes.mapToObj(node -> "n" + node).collect(Collectors.toSet());
        }

        private Log log(int node) {
            return disks.get(node).getLast();
        }

        private void store(int node, Log log) {
            if (!log(node).equals(log)) {
                disks.get(node).add(log);
            }
        }
    }
}
