package org.reachline.shard.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.semantics.Nets;
import org.reachline.shard.Portions;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;
import org.reachline.testing.Models;

/** Lines whose counters make a long cycle, searched from seeds and in regions, against the search without those. */
public class DeepSearchTest {
    private static final Portions PORTIONS = new Portions(1 << 12, 1 << 12);
    private static final byte[] PLAIN = {};

    /** Labels come in rolls of 101, and bottles leave in pallets of 300. */
    public static Task line(String more) {
        return Task.of(Models.parse("""
                module Line {
                  place filling = 1, full, labels = 101, mounted = 1, splicing, table, open = 1, placing, count, closing
                  transition fill : filling[3, 5] -> full
                  transition release : full + labels -> filling + table when table < 6
                  transition run_out : mounted -> splicing when not labels
                  transition splice : splicing[7, 9] -> mounted + 101 * labels
                  transition pick : open + table -> placing when count < 300
                  transition placed : placing[4, 6] -> open + count
                  transition close : open + 300 * count -> closing
                  transition sealed : closing[20, 24] -> open
                  %s
                }
                configuration Plant { instance line : Line }""".formatted(more)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "place stopped anytime transition stop : filling -> stopped transition go : stopped[2, 2] -> filling",
                "place jammed transition jam : closing[24, 24] + mounted + filling + full -> jammed"
            })
    void seedsAndRegionsChangeNoCountOnOneOwnerOrOnSeveral(String more) {
        ClockSetSpace space = new ClockSetSpace(line(more), PORTIONS);
        Search plain = new Search(space, PLAIN, 1);
        byte[] better = plain.better.orElseThrow();
        assertThat(SetEncoding.of(better).regions()).isNotNull();
        assertThat(SetEncoding.of(better).toBytes()).isEqualTo(better);

        Search alone = new Search(space, better, 1);
        assertThat(alone.counts).isEqualTo(plain.counts);
        assertThat(alone.better).isEmpty();
        assertThat(alone.mostPending).isGreaterThan(4 * plain.mostPending);

        Search spread = new Search(space, better, 4);
        assertThat(spread.counts).isEqualTo(plain.counts);
        assertThat(spread.rounds).isLessThan(20);
        assertThat(spread.leastStates).isGreaterThan(plain.counts.getFirst() / 10);
    }

    @Test
    void aCycleThatIsSoonOverGetsNoSeeds() {
        Task task = Task.of(Models.parse("""
                module Counter {
                  place a = 1, b, c = 1, d, todo = 4000, done
                  transition one : a[2, 3] + todo -> b + done transition two : b[1, 2] -> a
                  transition three : c[2, 4] -> d transition four : d[1, 1] -> c
                }
                configuration Plant { instance counter : Counter }"""));
        assertThat(new Search(new ClockSetSpace(task, PORTIONS), PLAIN, 1).better)
                .isEmpty();
    }

    /** A seed would know one phase of the long timer, and gain another with each few parts. */
    @Test
    void setsThatFillSlowlyGetNoSeeds() {
        ClockSetSpace space =
                new ClockSetSpace(line("place age = 1 transition service : age[100000, 100000] -> age"), PORTIONS);
        try (Shards shards = newOwner(space, PLAIN, 1, 0)) {
            shards.addEntries();
            for (int portion = 0; portion < 300 && shards.expand(); portion++) {
                assertThat(shards.takeBetterEncoding()).isEmpty();
            }
        }
    }

    @Test
    void widerCountersKeepTheSeedsAndRegions() {
        ClockSetSpace space = new ClockSetSpace(line(""), PORTIONS);
        Search plain = new Search(space, PLAIN, 1);
        byte[] better = plain.better.orElseThrow();
        byte[] wider = space.widen(better, new Nets(space.task()).declared(0));
        assertThat(SetEncoding.of(wider).generosity()).isEqualTo(1);
        assertThat(wider).endsWith(better);
        assertThat(new Search(space, wider, 2).counts).isEqualTo(plain.counts);
    }

    private static Shards newOwner(ClockSetSpace space, byte[] encoding, int owners, int self) {
        Shards shards = space.newShards(encoding, new MemoryPool(256 << 20), self);
        short[] ownerOfShard = new short[ShardMap.SHARDS];
        for (int shard = 0; shard < ownerOfShard.length; shard++) {
            ownerOfShard[shard] = (short) (ShardFunction.groupOf(shard) % owners);
        }
        shards.assign(new ShardMap(PLAIN, ownerOfShard), self);
        return shards;
    }

    /** A whole search, in rounds if it has several owners. It does not follow the advice to start again. */
    private static final class Search {
        final List<Long> counts;
        final Optional<byte[]> better;
        final long leastStates;
        long mostPending;
        int rounds;

        Search(ClockSetSpace space, byte[] encoding, int ownerCount) {
            List<Shards> owners = IntStream.range(0, ownerCount)
                    .mapToObj(self -> newOwner(space, encoding, ownerCount, self))
                    .toList();
            owners.getFirst().addEntries();
            for (; owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0); rounds++) {
                for (Shards owner : owners) {
                    if (ownerCount > 1) {
                        owner.beginRound(true);
                    }
                    while (owner.expand()) {
                        mostPending = Math.max(mostPending, owner.pendingMarkings());
                    }
                }
                ClockSetShardsTest.deliverAll(owners);
            }
            counts = ClockSetShardsTest.count(owners);
            better = owners.getFirst().takeBetterEncoding();
            leastStates =
                    owners.stream().mapToLong(owner -> owner.states()[0]).min().orElseThrow();
            owners.forEach(Shards::close);
        }
    }
}
