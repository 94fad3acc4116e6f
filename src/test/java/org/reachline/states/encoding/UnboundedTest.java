package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.NoVerdictException.Reason;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.RandomModels;

class UnboundedTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 150);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "place heap transition make : -> heap",
                "place a = 1, heap transition make : a -> a + 2 * heap transition use : heap -> when heap >= 5",
                "place a = 1, heap, off transition make : a -> a + heap when not off transition quit : a -> off",
                "place a = 50000, b, c, heap transition move : a -> b transition arm : 50000 * b -> c transition make : c -> c + heap"
            })
    void anUnboundedPlaceIsNamed(String body) {
        assertRefused(Samples.net(body), Reason.UNBOUNDED, "place n.heap ");
    }

    @Test
    void growthThatTakesTimeIsFound() {
        Task task = Samples.task(Samples.net(
                "place a = 1, b, heap transition go : a[2, 4] -> b transition back : b[3, inf] -> a + heap"));

        assertThatThrownBy(() -> seekGrowth(task))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("place n.heap ");
    }

    @Test
    void growthAtTheEndOfALongWaitIsFoundBesideAnAnytimeTransition() {
        Task task = Samples.task(Samples.net("""
                place a = 1, open, heap  transition make : a[3600000, inf] -> a + heap
                anytime transition door : a -> open  transition shut : open[5, inf] -> a"""));

        assertThatThrownBy(() -> seekGrowth(task))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("place n.heap ");
    }

    @Test
    @KnownIssue(because = "each lap is longer than the last, so no path repeats", failsWith = "the proof of growth")
    void growthThroughTestsForZeroIsFound() {
        Task task = Samples.task(Samples.net("""
                place a = 1, b, fill = 1, drain
                transition move : a[1, inf] -> b when fill  transition flip : fill[1, inf] -> drain + b when not a
                transition back : b[1, inf] -> a when drain  transition flop : drain[1, inf] -> fill when not b"""));

        Throwable proof = catchThrowable(() -> seekGrowth(task));
        assertThat(proof).as("the proof of growth").isNotNull();
        assertThat(proof).isInstanceOf(NoVerdictException.class).hasMessageContaining("unbounded");
    }

    @Test
    void aCounterAtTheEndOfAHugeLineIsFoundWithoutExploringIt() {
        String text = Samples.timedLine(9)
                .replace("free = 1, busy", "free = 1, busy, made")
                .replace("] -> free", "] -> free + made");

        assertThatThrownBy(() -> seekGrowth(Samples.task(text)))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("place s10.made ");
    }

    @Test
    void aQueueIsFoundBesideTimersThatRarelyLineUp() {
        Task task = Samples.task("""
                module Lamp(x) { place on_ = 1, off transition dim : on_[x, inf] -> off transition lit : off[x, inf] -> on_ }
                module Desk {
                  place door = 1, queue, idle = 1, busy
                  transition arrive : door[50, inf] -> door + queue
                  transition call : queue + idle -> busy
                  transition serve : busy[55, 60] -> idle
                }
                configuration C {
                  instance desk : Desk
                  instance a : Lamp(7) instance b : Lamp(11) instance c : Lamp(13)
                  instance d : Lamp(17) instance e : Lamp(19) instance f : Lamp(23)
                }""");

        assertThatThrownBy(() -> seekGrowth(task))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("place desk.queue ");
    }

    @Test
    void anUnrelatedLoopThatStopsTimeAlsoStopsTheGrowth() {
        assertNoGrowthIsFound(Samples.net("""
                place clock = 1, heap, fuse = 1, stuck
                transition make : clock[2, inf] -> clock + heap
                transition blow : fuse[80001, inf] -> stuck
                transition spin : stuck -> stuck"""));
    }

    @Test
    void growthThroughASwitchIsFound() {
        assertRefused(counterBehindSwitch("once.done"), Reason.UNBOUNDED, "place counter.count ");
    }

    @Test
    void aGuardThatStopsTheGrowthIsRespected() {
        assertBounded(counterBehindSwitch("once.done and counter.count < 9000"), 2 * 9000);
    }

    @Test
    void aTestThatStopsTheGrowthIsRespected() {
        assertBounded(Samples.net("place heap transition make : -> heap when heap < 50000"), 50_001);
    }

    @Test
    void aDueTransitionThatStopsTheGrowthIsRespected() {
        assertNoGrowthIsFound(Samples.net("""
                place clock = 1, heap
                transition make : clock[1, inf] -> clock + heap
                transition clear : 20000 * heap ->"""));
    }

    @Test
    void tooManyTokensAreAnOverflow() {
        assertRefused(
                Samples.net("place a = 3, heap transition fill : a -> 1000000000 * heap"),
                Reason.TOKEN_OVERFLOW,
                "place n.heap ");
    }

    @Test
    void noBoundedModelIsCalledUnbounded() {
        for (int seed = 0; seed < SEEDS; seed++) {
            for (Task task : List.of(RandomModels.task(seed), RandomNets.task(seed))) {
                Nets nets = new Nets(task);
                List<State> entries =
                        task.entries().stream().map(nets::declared).toList();
                Probe probe = new Probe(nets);
                assertThatCode(() -> {
                            probe.roam(entries, 100_000);
                            probe.roamCones(20_000);
                        })
                        .as("seed %d", seed)
                        .doesNotThrowAnyException();
            }
        }
    }

    private static String counterBehindSwitch(String guard) {
        return """
                module Counter { input event up place count transition raise : -> count on up }
                module Once { output event fired = fire place ready = 1, done transition fire : ready -> done }
                configuration C { instance counter : Counter instance once : Once connect once.fired -> counter.up }
                switch again : C -> C when %s keep counter""".formatted(guard);
    }

    private static void assertRefused(String text, Reason reason, String message) {
        assertThatThrownBy(() -> explore(text))
                .isInstanceOfSatisfying(
                        NoVerdictException.class, e -> assertThat(e.reason()).isEqualTo(reason))
                .hasMessageContaining(message);
    }

    private static void assertBounded(String text, long states) {
        assertThat(explore(text).tallies().getFirst().states()).isEqualTo(states);
    }

    private static void assertNoGrowthIsFound(String text) {
        assertThatCode(() -> seekGrowth(Samples.task(text))).doesNotThrowAnyException();
    }

    private static void seekGrowth(Task task) {
        Nets nets = new Nets(task);
        Unboundedness.check(nets, task.entries().stream().map(nets::declared).toList());
    }

    private static GraphSearch explore(String text) {
        Task task = Samples.task(text);
        PackedGraphs graphs = new PackedGraphs(task, Store.NONE);
        return GraphSearch.run(task, graphs, graphs.chooseEncoding());
    }
}
