package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

final class InheritedOrderTest {
    private static final int PAIRS = 12;

    private final Composer composer = new Composer(
            Store.NONE,
            new MemoryPool(1 << 29),
            new CompositionTuning(CompositionTuning.DEFAULT.grain(), 32 << 20, 4_000_000, 500_000, 20_000_000));

    @Test
    void theOrderOfKnownStatesCostsOnlyAFewTimesTheWorkOfAFreshStart() {
        Task yesterday = line(0);
        List<CountedCluster> counted = new ArrayList<>();
        composer.compose(yesterday, _ -> {}, new CountSharing() {
            @Override
            public void counted(Supplier<CountCopy> copy) {
                counted.addAll(copy.get().clusters());
            }
        });
        CountedCluster setup = counted.getFirst();
        Share share = setup.configurations().getFirst().share();
        int[] places = IntStream.range(
                        0,
                        yesterday.model().configurations().getFirst().places().size())
                .toArray();
        AtomicLong polls = new AtomicLong();
        Outcome fresh =
                composer.compose(line(PAIRS / 2), _ -> polls.addAndGet(20)).outcome();

        Outcome warm = composer.compose(
                        line(PAIRS / 2),
                        _ -> assertThat(polls.decrementAndGet()).isPositive(),
                        new CountSharing() {
                            @Override
                            public List<CountedCluster.Known> known() {
                                return List.of(new CountedCluster.Known(
                                        setup, List.of(new CountedCluster.Match(0, places, share, Map.of()))));
                            }
                        })
                .outcome();

        assertThat(warm.shares()).isEqualTo(fresh.shares());
        assertThat(warm.verdicts()).isEqualTo(fresh.verdicts());
    }

    private static Task line(int shift) {
        StringBuilder wires = new StringBuilder();
        StringJoiner level = new StringJoiner(" and ");
        for (int feeder = 0; feeder < PAIRS; feeder++) {
            wires.append("connect p%d.full -> f%d.blocked ".formatted((feeder + shift) % PAIRS, feeder));
            level.add("f%d.parts == p%d.parts".formatted(feeder, (feeder + shift) % PAIRS));
        }
        String instances = IntStream.range(0, PAIRS)
                .mapToObj("instance f%1$d : Feeder(%1$d + 8) instance p%1$d : Press(%1$d + 30) "::formatted)
                .collect(Collectors.joining());
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Feeder(size) { input condition blocked  place room = size, parts
                  transition fill : room -> parts  transition give : parts -> room when not blocked }
                module Press(size) { output condition full = room < 1  place room = size, parts
                  transition start : room -> parts  transition finish : parts -> room }
                configuration Setup { %1$s }  configuration Linked { %1$s %2$s property level : AG EF (%3$s) }
                initial Setup  switch go : Setup -> Linked keep all""".formatted(instances, wires, level)));
        return Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
    }
}
