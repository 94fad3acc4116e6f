package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class ComposerTest {
    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Composer composer = new Composer(new MemoryStore(), memory);

    @Test
    void countsBeyondALong() {
        String toggles = IntStream.range(0, 70)
                .mapToObj(index -> "instance t" + index + " : Toggle ")
                .collect(Collectors.joining());
        Share share = compose("module Toggle { place a = 1, b transition up : a -> b transition down : b -> a }"
                        + " configuration C { " + toggles + "}")
                .outcome()
                .shares()
                .getFirst();
        assertThat(share.states()).isEqualTo(BigInteger.TWO.pow(70));
        assertThat(share.edges()).isEqualTo(BigInteger.TWO.pow(70).multiply(BigInteger.valueOf(70)));
    }

    @Test
    void composesANetWithMorePlacesThanThereMayBeLevels() {
        String rings = IntStream.range(0, 6 * 900)
                .mapToObj(n -> "place p%d = %d transition t%1$d : p%1$d -> p%d\n"
                        .formatted(n, n % 900 == 0 ? 1 : 0, n / 900 * 900 + (n + 1) % 900))
                .collect(Collectors.joining());
        Outcome outcome = compose("module Net { " + rings + "} configuration C { instance net : Net }")
                .outcome();
        assertThat(outcome.shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(900).pow(6));
    }

    @Test
    void aTransitionThatIsDisabledOverflowsNoPlace() {
        Outcome outcome = compose("""
                        module Net {
                          place a = 2147483647, b
                          transition there : 1073741823 * a -> 1073741823 * b
                          transition back : 2147483646 * b -> 2147483646 * a
                        }
                        configuration C { instance net : Net }
                        """).outcome();
        assertThat(outcome.shares().getFirst().states()).isEqualTo(3);
    }

    @Test
    void findsTheFarDeadlockOfAWideNet() {
        String voters = IntStream.range(0, 100)
                .mapToObj(("place open%1$d = 1, yes%1$d, no%1$d transition agree%1$d : open%1$d -> yes%1$d"
                        + " transition refuse%1$d : open%1$d -> no%1$d\n")::formatted)
                .collect(Collectors.joining());
        Model model = Models.parse("module Net { " + voters + "} configuration C { instance net : Net }");
        Outcome outcome = composer.compose(Task.of(model), _ -> {}).outcome();
        assertThat(outcome.witnesses()).singleElement().matches(witness -> PlainExplorer.confirms(model, witness));
    }

    @Test
    void findsAFarDeadlockAmongMoreStatesThanCouldBeExplored() {
        Model model = Models.parse(Lines.wearing(8, 15, 2));
        Outcome outcome = composer.compose(Task.of(model), _ -> {}).outcome();
        assertThat(outcome.shares().getFirst().states()).isGreaterThan(BigInteger.TEN.pow(10));
        assertThat(outcome.witnesses()).singleElement().matches(witness -> PlainExplorer.confirms(model, witness));
    }

    @Test
    void composesAModuleThatIsHugeAloneAndSmallInItsPlace() {
        StringBuilder panel = new StringBuilder("module Panel {");
        StringBuilder wheel = new StringBuilder("module Wheel { place at0 = 1 ");
        StringBuilder wiring = new StringBuilder("configuration C { instance panel : Panel instance wheel : Wheel ");
        for (int lamp = 0; lamp < 40; lamp++) {
            panel.append(
                    "input event e%1$d place off%1$d = 1, lit%1$d transition light%1$d : off%1$d -> lit%1$d on e%1$d\n"
                            .formatted(lamp));
            wheel.append("output event e%1$d = t%1$d place at%2$d transition t%1$d : at%1$d -> at%2$d\n"
                    .formatted(lamp, lamp + 1));
            wiring.append("connect wheel.e%1$d -> panel.e%1$d\n".formatted(lamp));
        }
        assertThat(compose(panel + "}" + wheel + "}" + wiring + "}")
                        .outcome()
                        .shares()
                        .getFirst()
                        .states())
                .isEqualTo(41);
    }

    @Test
    void ignoresTransitionsThatLackOneOfTheirEvents() {
        StringBuilder gates = new StringBuilder("module Gates { input event start ");
        StringBuilder source =
                new StringBuilder("module Source { output event start = go place p = 1, never transition go : p ->\n");
        StringBuilder wiring = new StringBuilder(
                "configuration C { instance g : Gates instance s : Source connect s.start -> g.start\n");
        for (int gate = 0; gate < 40; gate++) {
            gates.append("input event e%1$d place shut%1$d = 1 transition open%1$d : shut%1$d -> on start and e%1$d\n"
                    .formatted(gate));
            source.append("output event e%1$d = t%1$d transition t%1$d : never ->\n".formatted(gate));
            wiring.append("connect s.e%1$d -> g.e%1$d\n".formatted(gate));
        }
        String text = gates + "}" + source + "}" + wiring + "}";
        assertThat(compose(text).outcome().shares().getFirst().states()).isEqualTo(2);
    }

    @Test
    void splitsPlainModulesThatAreTooLargeIntoTheirPlaces() {
        Composition composition = compose("""
                module Pool { place a = 200, b, c transition x : a -> b transition y : b -> c transition z : c -> a }
                configuration C { instance one : Pool instance two : Pool }
                """);
        assertThat(composition.outcome().shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(202 * 201 / 2).pow(2));
        assertThat(composition.components()).isEmpty();
    }

    @Test
    void rebuildsOnlyTheSpacesThatAnEditTouches() {
        assertThat(compose(Lines.wearing(3, 4, 2)).components()).hasSize(5).allMatch(ComponentUse::built);
        Composition edited = compose(Lines.wearing(3, 4, 3));
        assertThat(edited.components().stream().filter(ComponentUse::built).map(ComponentUse::instance))
                .containsExactly("s4");
        assertThat(edited.outcome().work().componentsReused()).isEqualTo(4);
    }

    @Test
    void turnsTheLevelsOverWhenTheOrderIsAPoorGuess() {
        // The exit warms up first and the feeder waits for it, so the layout guesses wrong.
        String text = Lines.endless(7, 20, "")
                .replace(
                        "place heap",
                        "place cold = 1, warm output condition on_line = warm transition warm_up : cold[1, inf] -> warm")
                .replace(
                        "place waiting = 1, full",
                        "input condition go place off = 1, waiting, full transition start : off -> waiting when go")
                .replace("instance s0", "connect s8.on_line -> s0.go instance s0");
        Task task = Task.of(Models.parse(text));
        AtomicLong patientPolls = new AtomicLong();
        AtomicLong impatientPolls = new AtomicLong();
        Outcome expected = challengedAfter(Long.MAX_VALUE)
                .compose(task, _ -> patientPolls.incrementAndGet())
                .outcome();
        Outcome actual = challengedAfter(100_000)
                .compose(task, _ -> impatientPolls.incrementAndGet())
                .outcome();
        assertThat(actual.shares()).isEqualTo(expected.shares());
        assertThat(impatientPolls.get()).isLessThan(patientPolls.get() / 2);

        List<Long> shown = new ArrayList<>();
        Composition sought = composer.compose(task, new Budget() {
            @Override
            public void poll(long statesKnown) {
                shown.add(statesKnown);
            }

            @Override
            public boolean seeksOrderFirst() {
                return true;
            }
        });
        assertThat(sought.outcome().shares()).isEqualTo(expected.shares());
        assertThat(sought.components()).doesNotHaveDuplicates();
        assertThat(shown.size()).isLessThan(patientPolls.intValue() / 2);
        assertThat(shown.subList(0, 100)).containsOnly(0L);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void givesUpOnUnboundedModels() {
        for (String text : List.of(
                Lines.endless(2, 3, "+ heap"),
                "module M { place p transition t : -> p } configuration C { instance m : M }")) {
            assertThatThrownBy(() -> compose(text))
                    .isInstanceOfSatisfying(
                            NoVerdictException.class,
                            failure -> assertThat(failure.reason()).isEqualTo(NoVerdictException.Reason.OVER_BUDGET))
                    .hasMessageContaining("without end");
        }
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void keepsWithinItsMemoryAndGivesItBack() {
        MemoryPool small = new MemoryPool(1 << 20);
        Task task = Task.of(Models.parse(Lines.endless(6, 40, "")));
        assertThatThrownBy(() -> new Composer(Store.NONE, small).compose(task, _ -> {}))
                .isInstanceOfSatisfying(
                        NoVerdictException.class,
                        failure -> assertThat(failure.reason()).isEqualTo(NoVerdictException.Reason.OUT_OF_MEMORY));
        assertThat(small.usedBytes()).isZero();
    }

    @Test
    void tellsItsProgressAndEndsWhenTheBudgetThrows() {
        NoVerdictException cancelled = new NoVerdictException(NoVerdictException.Reason.CANCELLED, "cancelled");
        Budget budget = statesKnown -> {
            if (statesKnown > 1_000) {
                throw cancelled;
            }
        };
        assertThatThrownBy(() -> composer.compose(Task.of(Models.parse(Lines.endless(6, 40, ""))), budget))
                .isSameAs(cancelled);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aSpaceThatCouldNotBeStoredServesNoOtherTask() {
        Composer unstored = new Composer(Store.NONE, new MemoryPool(1 << 28));
        Task task = Task.of(Models.parse(Models.PUSHER));

        Composition first = unstored.compose(task, _ -> {});

        assertThat(unstored.compose(task, _ -> {}).components())
                .isEqualTo(first.components())
                .anyMatch(ComponentUse::built);
    }

    private Composer challengedAfter(long work) {
        return new Composer(
                Store.NONE,
                memory,
                new CompositionTuning(
                        CompositionTuning.DEFAULT.grain(), CompositionTuning.DEFAULT.tidyBytes(), work, 0, 0));
    }

    private Composition compose(String text) {
        return composer.compose(Task.of(Models.parse(text)), _ -> {});
    }
}
