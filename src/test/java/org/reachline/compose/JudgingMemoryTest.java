package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

final class JudgingMemoryTest {
    private static final String SLOW = " property cools : o.hot leads to o.cold within 9";
    private static final String QUICK = " property scans : o.scan leads to o.ready within 9";
    private static final int[] LOADS = new Random(1).ints(40, 1, 10_000_000).toArray();

    /** Its response holds for some of the sums of these loads, which no small diagram can tell from the others. */
    private static final String TOO_LARGE = " property bears : o.cold leads to %s 0 <= %d"
            .formatted(forEachBay("b%d.load + "::formatted), IntStream.of(LOADS).sum() / 2);

    @Test
    void claimsThatHaveGivenWayAreJudgedThoughTheNextLacksMemory() {
        List<List<Verdict>> shown =
                verdictsShown(SLOW + " property heats : o.cold leads to o.hot within 8250" + QUICK + TOO_LARGE);
        List<Verdict> verdicts = shown.getLast();

        assertThat(shown)
                .as("the slow claims give way")
                .anyMatch(known -> known.get(2).holds() && Collections.frequency(known, Verdict.UNDECIDED) == 3);
        assertThat(verdicts.subList(0, 2))
                .extracting(Verdict::value)
                .containsExactly(BigInteger.valueOf(8300), BigInteger.valueOf(8250));
        assertThat(verdicts.subList(0, 3)).extracting(Verdict::holds).containsExactly(false, true, true);
        assertThat(verdicts.getLast()).isEqualTo(Verdict.UNDECIDED);
    }

    @Test
    void aClaimThatComesAfterOneThatLacksMemoryIsJudged() {
        assertThat(verdictsShown(TOO_LARGE + QUICK).getLast().getLast().holds())
                .as("the later claim holds")
                .isTrue();
    }

    private static String forEachBay(IntFunction<String> text) {
        return IntStream.range(0, LOADS.length).mapToObj(text).collect(Collectors.joining());
    }

    private static List<List<Verdict>> verdictsShown(String properties) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Oven { place heating = 1, cooling, ready = 1  transition scan : ready[1, inf] -> ready
                  transition hot : heating[8250, inf] -> cooling  transition cold : cooling[8300, inf] -> heating }
                module Bay(size) { place idle = 1, load  transition fill : idle -> size * load  transition skip : idle -> }
                configuration C { instance o : Oven  %s }
                """.formatted(
                                forEachBay(bay -> "instance b%d : Bay(%d) ".formatted(bay, LOADS[bay])))
                + properties));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        List<Outcome> shown = new ArrayList<>();
        Budget noting = new Budget() {
            @Override
            public void poll(long statesKnown) {}

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                shown.add(outcome);
            }
        };

        assertThatExceptionOfType(NoVerdictException.class)
                .isThrownBy(() -> new Composer(Store.NONE, new MemoryPool(64 << 20)).compose(task, noting))
                .matches(failure -> failure.reason() == NoVerdictException.Reason.OUT_OF_MEMORY);
        return Lists.transform(shown, Outcome::verdicts);
    }
}
