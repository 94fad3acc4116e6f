package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.report.Playback;
import org.reachline.check.report.PropertyReplay;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.testing.Models;

/** Steps, least times, fairness and local properties from their text to the result, by both methods. Every trace is replayed. */
final class RequirementsTest {
    private static final String OVEN = """
            module Oven(most) { output event moved = load or unload  place idle = 1, curing
              transition load : idle[1, inf] -> curing  transition unload : curing[2, most] -> idle %s }
            """;

    private static final String RETRY = """
            module Gripper { place open = 1, trying, holding  transition close : open[1, inf] -> trying
              transition slip : trying[2, inf] -> open  transition grip : trying[2, inf] -> holding
              transition drop : holding[1, inf] -> open }
            module Curtain { output condition clear = free  place free = 1, broken
              anytime transition cut : free -> broken  transition leave : broken[2, 3] -> free }
            module Axis { input condition clear  place home = 1, away
              transition go : home[1, inf] -> away when clear  transition back : away[1, inf] -> home }
            configuration Line { instance g : Gripper  instance c : Curtain  instance x : Axis  connect c.clear -> x.clear }
            property grips : g.open leads to g.holding
            property moves : x.home leads to x.away
            """;

    @TempDir
    Path data;

    @Test
    void timeRunsFromStepToStep() {
        assertThat(verdicts(OVEN.formatted("") + """
                        configuration Line { instance oven : Oven(9) }
                        property in_time : oven.load leads to oven.unload within 9
                        property cured : oven.load leads to oven.unload after 5
                        property cycle : oven.unload leads to oven.unload after 3 within 10
                        property itself : oven.load leads to oven.moved after 1
                        property any_move : oven.moved leads to oven.moved after 0
                        property to_state : oven.load leads to oven.curing after 0
                        property from_state : oven.idle leads to oven.unload"""))
                .containsExactly(
                        "in_time holds 9",
                        "cured fails 9 least 2",
                        "cycle holds 10 least 3",
                        "itself fails 0 least 0",
                        "any_move holds 9 least 1",
                        "to_state holds 0 least 0",
                        "from_state holds 10");
    }

    @Test
    void fairnessLeavesOutRetriesAndFaultsButGivesNoBound() {
        assertThat(verdicts(RETRY + "fair g.grip  rare c.cut  property soon : g.open leads to g.holding within 99"))
                .containsExactly("grips holds", "moves holds", "soon fails");
        assertThat(verdicts(RETRY + "rare c.cut")).containsExactly("grips fails", "moves holds");
        assertThat(verdicts(RETRY + "fair g.grip")).containsExactly("grips holds", "moves fails");
    }

    @Test
    void aLoopInNoTimeThroughSwitchesIsNamed() {
        assertThat(messages("""
                module Feeder { place idle = 1, running  transition start : idle -> running }
                module Press { place up = 1, down  transition close : up[3, 4] -> down  transition open : down[2, 2] -> up }
                configuration Without { instance press : Press }
                configuration With extends Without { instance feeder : Feeder }
                switch put_back : Without -> With keep press  switch take_out : With -> Without keep press
                property opens : press.down leads to press.up  initial With
                """))
                .singleElement()
                .asString()
                .contains(
                        "can switch by", "put_back", "take_out", "and fire feeder.start for ever while no time passes");
    }

    @Test
    void aLoopThatOnlyIgnoresAStepNamesTheLineThatWouldExcludeIt() {
        assertThat(messages(RETRY + "fair g.grip"))
                .singleElement()
                .asString()
                .contains("'rare c.cut' would exclude it");
        assertThat(messages(RETRY + "rare c.cut"))
                .singleElement()
                .asString()
                .contains("'fair g.grip' would exclude it");
        String stations = """
                module Station { place idle = 1, busy  transition start : idle -> busy  transition stop : busy -> idle }
                configuration Run { instance belt : Station  instance labeller : Station }
                property labels : labeller.busy leads to labeller.idle
                property eventually : AG (labeller.busy implies AF labeller.idle)
                """;
        assertThat(messages(stations)).hasSize(2).allMatch(message -> message.contains("'fair labeller.stop'"));
        assertThat(verdicts(stations + "fair labeller.stop")).containsExactly("labels holds 0", "eventually holds");
    }

    @Test
    void aJamGetsNoAdviceOnFairness() {
        assertThat(messages("""
                        module Lamp { place a = 1, b  transition up : a[1, inf] -> b  transition down : b[1, inf] -> a
                          transition dim : b[1, inf] -> a }
                        module Jam { place stuck = 1, key, free  transition go : stuck + key -> free }
                        configuration Run { instance lamp : Lamp  instance jam : Jam }
                        property frees : jam.stuck leads to jam.free""")).singleElement().asString().doesNotContain("would exclude");
    }

    @Test
    void aRareTransitionThatMustFireLeavesNoPath() {
        String line = OVEN.formatted("rare load") + "configuration Line { instance oven : Oven(9) }";

        assertThat(check(line, Method.EXPLORE).failedProperties())
                .extracting(PropertyResult::name, PropertyResult::configuration)
                .containsExactly(tuple("fair_path_exists", "Line"));
        assertThat(check(line + " allow fair_path_exists in Line", Method.AUTO).failedProperties())
                .isEmpty();
        assertThat(check(RETRY + "rare c.cut", Method.AUTO).properties())
                .anyMatch(property -> property.name().equals("fair_path_exists") && property.holds());
    }

    @Test
    void aLocalLiveIsNotSavedByARestart() {
        assertThat(verdicts("""
                        module Station { place idle = 1, run, stock = 2  transition begin : idle[1, inf] + stock -> run
                          transition finish : run[3, 4] -> idle  property works : live finish }
                        module Button { place up = 1, down  anytime transition hit : up -> down }
                        configuration Auto { instance s : Station  instance estop : Button }
                        initial Auto  urgent switch restart : Auto -> Auto when estop.down
                        property works : live s.finish""")).containsExactly("works holds", "s.works in Auto fails");
    }

    @Test
    void aWaitCarriesOverASwitchThatKeepsWhatItReads() {
        String line = OVEN.formatted("property done : load leads to unload within most") + """
                configuration Quick { instance oven : Oven(4) }
                configuration Slow { instance oven : Oven(9) }
                configuration Unused { instance oven : Oven(3) }
                initial Quick  allow never_entered  switch slow : Quick -> Slow
                """;

        assertThat(verdicts(line)).containsExactly("oven.done in Quick holds 4", "oven.done in Slow holds 9");
        assertThat(verdicts(line + "keep oven"))
                .containsExactly("oven.done in Quick fails 13", "oven.done in Slow holds 9");
        assertThat(verdicts(line + "keep oven  allow oven.done in Slow")).containsExactly("oven.done in Quick holds 4");
    }

    @Test
    void aConfigurationInheritsAndRemovesPropertiesLikeInvariants() {
        String line = OVEN.formatted("") + """
                configuration Both { instance a : Oven(3)  instance b : Oven(4)
                  property one : live a  property two : b.curing leads to b.idle  property mixed : EF (a.idle and b.idle) }
                configuration Left extends Both { remove b }
                configuration Other extends Both { remove property two, mixed  property one : AG a.idle }
                initial Both  switch left : Both -> Left  switch other : Both -> Other""";

        assertThat(verdicts(line))
                .containsExactly(
                        "one in Both holds",
                        "one in Left holds",
                        "two in Both holds 4",
                        "mixed in Both holds",
                        "one in Other fails");
        assertThat(check(line, Method.AUTO).failedProperties().getFirst().message())
                .contains("drops the property mixed", "'remove property mixed'");
    }

    @Test
    void localPropertiesJoinNoTasksAndArePartOfTheirKeys() {
        String line = OVEN.formatted("property done : curing leads to idle within 9  fair unload") + """
                configuration First { instance oven : Oven(4) }  configuration Second { instance oven : Oven(%s) %s }
                initial First  switch on_ : First -> Second when oven.curing  switch back : Second -> First""";
        check(line.formatted(8, ""), Method.AUTO);

        assertThat(check(line.formatted(10, ""), Method.AUTO).configurations())
                .extracting(row -> row.reuse().source() == Source.STORED)
                .containsExactly(true, false);
        // The states of Second are stored too, if its first check was slow enough for its graph to be kept.
        Result.Complete asked = check(line.formatted(8, "property p : AG oven.idle"), Method.AUTO);
        assertThat(asked.configurations().getFirst().reuse().source()).isEqualTo(Source.STORED);
        assertThat(asked.failedProperties()).extracting(PropertyResult::title).containsExactly("p in Second");
    }

    @Test
    void aTraceShowsNothingAgainstAModelThatAsksLess() {
        String cured = OVEN.formatted("property done : load leads to unload after 3")
                + "configuration Line { instance oven : Oven(9) }";
        String carried = OVEN.formatted("property done : load leads to unload within most") + """
                configuration Quick { instance oven : Oven(4) }  configuration Slow { instance oven : Oven(9) }
                initial Quick  switch slow : Quick -> Slow keep oven
                """;

        assertRefuted(RETRY + "rare c.cut", RETRY + "rare c.cut  fair g.grip");
        assertRefuted(RETRY + "fair g.grip", RETRY + "rare c.cut  fair g.grip");
        assertRefuted(cured, cured.replace("after 3", "after 2"));
        assertRefuted(carried, carried + "allow oven.done in Slow");
        assertRefuted(carried, carried + "allow oven.done in Quick");
    }

    private void assertRefuted(String failing, String other) {
        Counterexample found =
                check(failing, Method.AUTO).failedProperties().getLast().counterexample();
        ParsedModel parsed = ModelReader.parse(Models.sources(other));
        Playback.End end = new Playback(parsed.model()).play(found, _ -> {});

        assertThat(end.fault()).isNull();
        assertThat(PropertyReplay.of(parsed, found, end).fault()).isNotNull();
    }

    private List<String> verdicts(String text) {
        List<String> explored = describe(check(text, Method.EXPLORE));
        try (LocalChecker fresh = new LocalChecker(data.resolve("composed"), 2, 1 << 28)) {
            assertThat(describe(check(fresh, text, Method.COMPOSE))).isEqualTo(explored);
        }
        return explored;
    }

    private static List<String> describe(Result.Complete result) {
        return result.properties().stream()
                .filter(property -> Allowance.named(property.name()).isEmpty())
                .map(property -> property.title()
                        + (property.holds() ? " holds" : " fails")
                        + (property.value() == null ? "" : " " + property.value())
                        + (property.least() == null ? "" : " least " + property.least()))
                .toList();
    }

    private List<String> messages(String text) {
        return check(text, Method.AUTO).failedProperties().stream()
                .filter(property -> Allowance.named(property.name()).isEmpty())
                .map(PropertyResult::message)
                .toList();
    }

    private Result.Complete check(String text, Method method) {
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            return check(checker, text, method);
        }
    }

    private static Result.Complete check(LocalChecker checker, String text, Method method) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        Result result = checker.check("line", () -> parsed, new CheckOptions(true, method, 0, 1_000_000, false, 5_000))
                .result()
                .join();
        assertThat(result).isInstanceOf(Result.Complete.class);
        Playback playback = new Playback(parsed.model());
        ((Result.Complete) result)
                .counterexamples()
                .forEach(found -> assertThat(PropertyReplay.of(parsed, found, playback.play(found, _ -> {})))
                        .isEqualTo(new PropertyReplay(null, true)));
        return (Result.Complete) result;
    }
}
