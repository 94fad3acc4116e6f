package org.reachline.check.plan;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartStore;
import org.reachline.testing.DenseModels;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.PartStates;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

class WholeGraphsTest {
    private static final CheckOptions KEEPING =
            new CheckOptions(true, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000, 0, true);

    @TempDir
    Path folder;

    @Test
    void theKeptPartsHoldEachOfTheInterpretersStatesOnce() {
        Store store = new MemoryStore();
        try (LocalChecker checker = new LocalChecker(folder, store, 2, 1 << 28)) {
            for (int seed = 0; seed < 300; seed++) {
                ParsedModel parsed = ModelReader.parse(
                        Models.sources(DenseModels.sampleOfWholeLanguage(seed).text()));
                if (PlainExplorer.tryExplore(Task.of(parsed.model()), DenseModels.STATE_LIMIT)
                        .isPresent()) {
                    checker.check("model", () -> parsed, KEEPING).result().join();

                    List<State> kept = keptStates(store, parsed.model());
                    assertThat(Set.copyOf(kept))
                            .as("seed %s", seed)
                            .isEqualTo(new WholeGraph(parsed).states())
                            .hasSameSizeAs(kept);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[1, inf]"})
    void aSearchOnDiskKeepsItsGraphToo(String interval) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Rack { place free = 31, used  transition put : free -> used }
                module Lamp { place lit = 1  transition blink : lit%s -> lit }
                configuration C { instance a : Rack  instance b : Rack  instance c : Rack  instance d : Rack  instance e : Lamp }
                """.formatted(interval)));
        Store store = new MemoryStore();

        try (LocalChecker checker = new LocalChecker(folder, store, 1, 2 << 20)) {
            Result result =
                    checker.check("model", () -> parsed, KEEPING).result().join();

            assertThat(result).isInstanceOf(Result.Complete.class);
            List<State> kept = keptStates(store, parsed.model());
            assertThat(Set.copyOf(kept).size()).isEqualTo(kept.size()).isEqualTo(32 * 32 * 32 * 32);
        }
    }

    @Test
    void aGraphWithAPartThatWasNotStoredIsNotVisibleAndCostsNoVerdict() {
        Store whole = new MemoryStore();
        Store refusingParts = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return whole.get(key);
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return !new String(key, US_ASCII).startsWith("part ") && whole.put(key, value);
            }
        };
        ParsedModel parsed = ModelReader.parse(Models.sources(Models.PUSHER));

        try (LocalChecker checker = new LocalChecker(folder, refusingParts, 1, 1 << 28)) {
            assertThat(checker.check("model", () -> parsed, KEEPING).result().join())
                    .isInstanceOf(Result.Complete.class);
        }

        assertThat(new PartStore(whole).manifest(WholeGraphs.subjectOf(parsed.model())))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.busy", "a.busy and a.idle"})
    void aQueryFindsTheGraphBesideConfigurationsThatAreNeverEntered(String guard) {
        Sources sources = Models.sources("""
                module M { place idle = 1, busy  transition go : idle[1, 3] -> busy  transition back : busy[2, 4] -> idle }
                configuration Base { instance a : M }
                configuration Day extends Base { }  configuration Night extends Base { instance b : M }
                initial Day  switch dusk : Day -> Night when %s
                """.formatted(guard));

        Store store = new MemoryStore();
        try (LocalChecker checker = new LocalChecker(folder, store, 1, 1 << 28)) {
            checker.check("model", () -> ModelReader.parse(sources), KEEPING)
                    .result()
                    .join();
        }

        Model model = ModelReader.read(sources);
        Model asked = new Model(
                model.configurations().subList(1, 3),
                List.of(model.switches().getFirst().between(0, 1)),
                model.rules(),
                0);
        assertThat(new WholeGraphs(new PartStore(store))
                        .of(CanonicalTask.decode(
                                CanonicalTask.of(Task.of(asked)).bytes()))
                        .map(GraphManifest::states))
                .contains((long) keptStates(store, model).size());
    }

    @Test
    void aGraphWhosePartsWereEvictedIsCalledMissing() {
        Store whole = new MemoryStore();
        Store evicting = Reflection.newProxy(
                Store.class,
                (_, method, arguments) -> method.getName().equals("put")
                                && new String((byte[]) arguments[0], US_ASCII).startsWith("part ")
                        ? true
                        : method.invoke(whole, arguments));

        try (LocalChecker checker = new LocalChecker(folder, evicting, 1, 1 << 28)) {
            assertThat(Json.write(
                            checker.check("model", () -> ModelReader.parse(Models.sources(Models.PUSHER)), KEEPING)
                                    .result()
                                    .join()))
                    .contains("graph_missing");
        }
    }

    @Test
    void aGraphIsPublishedBeforeItsPropertiesAreJudged() throws InterruptedException {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place left = 50000, made  transition make : left[1, inf] -> made  transition reset : 50000 * made -> 50000 * left }
                configuration C { instance c : Order }
                """
                + IntStream.range(0, 300)
                        .mapToObj(n -> "property p%1$s : c.made == %1$s + 1 leads to c.made == %1$s within 50000 "
                                .formatted(n))
                        .collect(Collectors.joining())));
        Task task =
                CanonicalTask.decode(CanonicalTask.of(Task.of(parsed.model())).bytes());
        Store store = new MemoryStore();

        try (LocalChecker checker = new LocalChecker(folder, store, 1, 1 << 28)) {
            Job job = checker.check("model", () -> parsed, KEEPING);
            while (!job.result().isDone()
                    && Optional.ofNullable(job.progress().judging())
                            .filter(at -> at.number() > 1)
                            .isEmpty()) {
                Thread.sleep(10);
            }
            job.cancel();
            assertThat(job.result().join().status()).isEqualTo(Status.CANCELLED);
            assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
                while (new WholeGraphs(new PartStore(store)).of(task).isEmpty()) {
                    Thread.sleep(10);
                }
            });
        }
    }

    private static List<State> keptStates(Store store, Model model) {
        PartStore parts = new PartStore(store);
        return parts.manifest(WholeGraphs.subjectOf(model)).orElseThrow().sections().stream()
                .flatMap(section -> section.parts().stream()
                        .map(name -> parts.get(name).flatMap(PackedPart::unpack).orElseThrow())
                        .flatMap(
                                part -> PartStates.of(part, model, section.configuration(), section.places()).stream()))
                .toList();
    }
}
