package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.RunRole;
import org.reachline.compose.Composer;
import org.reachline.compose.Composition;
import org.reachline.compose.CountSharing;
import org.reachline.compose.CountedCluster;
import org.reachline.model.Configuration;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** For a long run, or to replay one chain, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
final class StoredLemmasTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 40);
    private static final int EDITS_PER_CHAIN = 8;

    /**
     * Two products, each a cluster of two modes and a run-out. {@code <a|b>} is a choice, of which an edit changes one. The archive never
     * moves, but its long timer makes each switch that keeps it thick.
     */
    private static final String LINE = """
            module Archive { place filed, purged  transition purge : filed[720000, 720000] -> purged }
            module Tool { input event used  output condition sharp = left
              place left = 2, worn  transition wear : left -> worn on used }
            module Station(least, most) { input condition allowed  output event done = finish
              place idle = 1, busy, ready
              transition start : idle[0, <patience:1|3>] -> busy when allowed
              transition finish : busy[least, most] -> ready
              transition clear : ready[1, 1] -> idle }
            module Latch { input event hit  place open = 1, shut  transition close : open -> shut on hit }
            module Fitter(time) { output event tried = test  place away = 1, back
              transition test : away[1, time] -> back }
            configuration Change { instance tool : Tool  instance fitter : Fitter(<2|3>)  connect fitter.tried -> tool.used }
            initial Change
            """ + product("A") + product("B");

    private static final Pattern CHOICE = Pattern.compile("<(?:(\\w+):)?([^<>|]*)\\|([^<>|]*)>");

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final MemoryStore store = new MemoryStore();

    private static String product(String name) {
        return """
                configuration @Run { instance tool : Tool  instance archive : Archive  instance latch : Latch
                  instance s : Station(<@least:1|2>, <@most:3|2>)  instance t : Station(1, <@slow:2|4>)
                  connect s.done -> tool.used  connect tool.sharp -> s.allowed  connect tool.sharp -> t.allowed }
                configuration @Hold extends @Run { instance t : Station(2, <3|2>)  connect t.done -> latch.hit }
                configuration @End extends @Run { instance fitter : Fitter(<@runOut:3|5>) }
                switch @begin : Change -> @Run <@begin:|when fitter.back> keep tool
                <@urgent:|urgent> switch @hold : @Run -> @Hold when s.busy <@guard:|and tool.worn> keep tool, archive, latch, s
                switch @resume : @Hold -> @Run when <t.ready|t.busy> keep tool, archive, s <@carry:, latch|>
                <@urgentExit:|urgent> switch @end : @Run -> @End when t.ready keep all
                urgent switch @change : @End -> Change when fitter.back keep tool
                property @runsOut : in @End leads to in Change within <6|4>
                property @begins : in @End leads to in Change and fitter.back or in ARun or in BRun within 20
                property @works : s.busy leads to not s.busy within 9
                """.replace("@", name);
    }

    @Test
    void anEditToOneProductReusesTheModesOfTheOther() {
        check(Set.of(), store);

        assertThat(reusedAfter("Amost")).contains("BRun", "BHold", "BEnd").doesNotContain("ARun", "AHold", "AEnd");
    }

    @Test
    void aLemmaIsNotTakenUntilAllItsEntriesAreReached() {
        check(Set.of(), store);

        // The tool is now always worn when a product begins, though neither product has changed.
        assertThat(reusedAfter("Abegin", "Bbegin")).doesNotContain("ARun", "BRun");
    }

    /** Only the way in has changed, and with it whether the moment of entry is a state. */
    @Test
    void equalMomentsWithOtherEntriesAreCountedAgain() {
        String line = """
                module Clock { place running = 1  transition strike : running[9, 9] -> running }
                module Fitter { place away = 1, back  transition arrive : away[%d, %<d] -> back }
                configuration Setup { instance clock : Clock  instance fitter : Fitter }
                configuration Run { instance clock : Clock }
                initial Setup  urgent switch go : Setup -> Run when fitter.back keep clock
                """;
        check(line.formatted(2), store);

        assertThat(check(line.formatted(3), store).reused()).isEmpty();
    }

    @Test
    void aLemmaWithFewerEntriesIsExtended() {
        check(Set.of("Abegin", "Bbegin"), store);

        assertThat(reusedAfter()).doesNotContain("ARun", "BRun");
    }

    /** Each edit removes moments: by its ticks alone, by the guard of a switch within the cluster, or by what that keeps. */
    @ParameterizedTest
    @ValueSource(strings = {"Aurgent", "AurgentExit", "Amost", "Aguard", "Acarry"})
    void aClusterWhoseMovesHaveChangedIsCountedAgain(String edit) {
        Answer before = check(Set.of(), store).answer();
        Checked after = check(Set.of(edit), store);

        assertThat(after.answer().states()).isNotEqualTo(before.states());
        assertThat(after.reused()).doesNotContain("ARun", "AHold");
    }

    /** In the first case a clock that had stopped now runs on, which only the ticks show. In the second, a step now takes the part along. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "[0, 1] -> passed when open | [0, 5] -> passed when open",
                "[5, 8] -> passed on opening | [1, 8] -> passed on opening"
            })
    void aWiderWindowThatRemovesBehaviourTakesNoMomentsFromTheNarrowerOne(String narrow, String wide) {
        String line = """
                module Part { input condition open  input event opening  place waiting = 1, passed
                  transition pass : waiting%s }
                module Door { output condition open = ajar  output event opening = swing  place shut = 1, ajar, wide
                  transition swing : shut[4, 4] -> ajar  transition latch : ajar[2, 2] -> wide }
                configuration Line { instance part : Part  instance door : Door
                  connect door.open -> part.open  connect door.opening -> part.opening }
                """;
        check(line.formatted(narrow), store);

        assertThat(knownOf(Task.of(Models.parse(line.formatted(wide)))))
                .singleElement()
                .matches(known -> !known.isExact());
        assertThat(check(line.formatted(wide), store).reused()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Aurgent", "Aguard", "Acarry"})
    void aWiderWindowBesideAChangedSwitchTakesNoMoments(String edit) {
        check(Set.of(), store);

        assertThat(knownAfter(Set.of("Aslow")))
                .anyMatch(known -> !known.isExact() && known.matches().size() == 2);
        assertThat(knownAfter(Set.of("Aslow", edit)))
                .noneMatch(known -> !known.isExact() && known.matches().size() == 2);
        check(Set.of("Aslow", edit), store);
    }

    @Test
    void aWiderWindowThatOnlyAddsBehaviourIsCountedFromTheNarrowerOne() {
        String line = """
                module Station(least) { input condition blocked  output condition full = busy  place idle = 1, busy
                  transition start : idle[1, 2] -> busy  transition finish : busy[least, 9] -> idle }
                configuration Line { for k in 1..9 { instance s[k] : Station(8) }  instance last : Station(%d) }
                """;
        answer(CanonicalTask.of(Task.of(Models.parse(line.formatted(8)))), store);
        Task wider = Task.of(Models.parse(line.formatted(7)));
        List<CountedCluster.Known> known = knownOf(wider);
        Composer composer = new Composer(store, memory);
        AtomicInteger coldPolls = new AtomicInteger();
        AtomicInteger warmPolls = new AtomicInteger();

        Composition cold = composer.compose(wider, _ -> coldPolls.incrementAndGet());
        Composition warm = composer.compose(wider, _ -> warmPolls.incrementAndGet(), new CountSharing() {
            @Override
            public List<CountedCluster.Known> known() {
                return known;
            }
        });

        assertThat(warm.outcome().shares()).isEqualTo(cold.outcome().shares());
        assertThat(warmPolls).hasValueLessThan(coldPolls.get() / 2);
    }

    @Test
    void aWaitThatEndsWithItsClusterKeepsItsVerdictAndNoOtherDoes() {
        check(Set.of(), store);
        Checked edited = check(Set.of("ArunOut"), store);

        try (StoredResults results = new StoredResults(store)) {
            Task task = CanonicalTask.decode(edited.canonical().bytes());
            List<String> names = edited.canonical().inOrderOfClaims(edited.properties());
            assertThat(ClusterKey.of(task).stream()
                            .map(key -> new StoredLemmas(results, task, key))
                            .flatMap(lemmas -> lemmas.known().stream()
                                    .filter(CountedCluster.Known::isExact)
                                    .map(lemmas::unchanged))
                            .flatMap(verdicts -> IntStream.range(0, verdicts.size())
                                    .filter(claim -> verdicts.get(claim).holds())
                                    .boxed())
                            .map(names::get))
                    .containsExactlyInAnyOrder("ArunsOut", "BrunsOut");
        }
    }

    @Test
    void lemmasThatWereStoredInPartAreNotSeen() {
        Store cutShort = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return store.get(key);
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                boolean lemmas = new String(key, StandardCharsets.ISO_8859_1).startsWith("lemmas");
                return store.put(key, lemmas ? Arrays.copyOf(value, value.length / 2) : value);
            }
        };
        check(Set.of(), cutShort);

        assertThat(reusedAfter("Amost")).isEmpty();
    }

    @Test
    void chainsOfRandomRevisionsAreAnsweredLikeTheInterpreter() {
        List<String> choices = new ArrayList<>();
        CHOICE.matcher(LINE).results().forEach(choice -> choices.add(nameOf(choice)));
        int reused = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToInt(seed -> {
                    Random random = new Random(seed);
                    Store own = new MemoryStore();
                    Set<String> edits = choices.stream()
                            .filter(_ -> random.nextInt(4) == 0)
                            .collect(Collectors.toCollection(HashSet::new));
                    int all = 0;
                    for (int revision = 0; revision < EDITS_PER_CHAIN; revision++) {
                        all += check(edits, own).reused().size();
                        String edit = choices.get(random.nextInt(choices.size()));
                        if (!edits.remove(edit)) {
                            edits.add(edit);
                        }
                    }
                    return all;
                })
                .sum();

        assertThat(reused).isGreaterThan((int) SEEDS * EDITS_PER_CHAIN);
    }

    private record Checked(CanonicalTask canonical, Answer answer, List<String> reused, List<String> properties) {}

    private List<String> reusedAfter(String... edits) {
        return check(Set.of(edits), store).reused();
    }

    private Checked check(Set<String> edits, Store kept) {
        return check(textWith(edits), kept);
    }

    /** Also asserts that the counts, the faults and the verdicts are the interpreter's. */
    private Checked check(String text, Store kept) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        CanonicalTask canonical = CanonicalTask.of(task);
        Answer answer = answer(canonical, kept);
        Outcome outcome = canonical.restore(answer.outcome());
        Outcomes.assertAgree(task, PlainExplorer.explore(task), outcome, text);
        PlainVerdicts.assertRight(task, outcome.verdicts());
        List<Configuration> modes = parsed.model().configurations();
        List<String> reused = IntStream.range(0, modes.size())
                .filter(index -> answer.restored().contains(canonical.decodedIndex(index)))
                .mapToObj(index -> modes.get(index).name())
                .toList();
        return new Checked(canonical, answer, reused, Lists.transform(parsed.properties(), Property::name));
    }

    private List<CountedCluster.Known> knownAfter(Set<String> edits) {
        return knownOf(Task.of(Models.parse(textWith(edits))));
    }

    private List<CountedCluster.Known> knownOf(Task task) {
        try (StoredResults results = new StoredResults(store)) {
            return ClusterKey.of(task).stream()
                    .flatMap(key -> new StoredLemmas(results, task, key).known().stream())
                    .toList();
        }
    }

    private Answer answer(CanonicalTask task, Store kept) {
        try (Planner planner = new Planner(kept, memory, 0, 0)) {
            return Plans.composing(planner, task.bytes(), RunRole.COMPOSITION)
                    .answer()
                    .join();
        }
    }

    private static String textWith(Set<String> edits) {
        return CHOICE.matcher(LINE).replaceAll(choice -> choice.group(edits.contains(nameOf(choice)) ? 3 : 2));
    }

    private static String nameOf(MatchResult choice) {
        return Objects.requireNonNullElse(choice.group(1), "at " + choice.start());
    }
}
