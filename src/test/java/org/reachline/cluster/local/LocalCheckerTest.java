package org.reachline.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Expectations;
import org.reachline.check.Job;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.check.Source;
import org.reachline.check.Status;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.platform.store.Fingerprints;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.testing.Draft;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

final class LocalCheckerTest {
    private static final int MODELS = Integer.getInteger("reachline.models", 60);
    private static final long MEMORY_BYTES = 512L << 20;
    private static final CheckOptions NO_REUSE = options(false, Method.AUTO);

    private static final String SOURCE = "module Source { place made  transition make : -> made }";

    /** Unbounded, but the test on its place hides that from a search for repeatable growth. */
    private static final String HIDDEN_SOURCE = """
            module Source {
              place left = 1, right, forth = 1, back
              transition double : left + forth -> 2 * right + forth
              transition turn : forth -> back when not left
              transition move : right + back -> left + back
              transition return : back -> forth when not right
            }
            """;

    @TempDir
    Path data;

    @ParameterizedTest
    @CsvSource({"true,AUTO", "true,COMPOSE", "true,EXPLORE", "false,AUTO"})
    void randomModelsSideBySideGetTheRightAnswers(boolean reuse, Method method) {
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            List<Job> jobs = IntStream.range(0, MODELS)
                    .mapToObj(seed -> checker.check(
                            "seed " + seed,
                            () -> ModelReader.parse(RandomModels.draft(seed).sources()),
                            options(reuse, method)))
                    .toList();
            for (int seed = 0; seed < MODELS; seed++) {
                Expectations.assertRight(jobs.get(seed).result().join(), RandomModels.model(seed));
            }
        }
    }

    @Test
    void editsAgainstOneWarmStoreGetTheRightAnswersAndRenamingsAreFree() {
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            forEachEdit(draft -> {
                check(checker, draft, options(true, Method.COMPOSE));
                check(checker, draft, CheckOptions.DEFAULT);
                Result.Complete renamed = check(checker, draft.restyled(1), CheckOptions.DEFAULT);
                assertThat(renamed.configurations())
                        .extracting(configuration -> configuration.reuse().source())
                        .isSubsetOf(Source.STORED, Source.NONE);
            });
        }
    }

    @Test
    void collidingFingerprintsAndDamagedFilesChangeNoAnswer() {
        Path folder = data.resolve("store");
        Store store = new FolderStore(
                folder,
                FolderStore.DEFAULT_LIMIT_BYTES,
                key -> Fingerprints.of(key).toString().substring(0, 2));
        SplittableRandom random = new SplittableRandom(0);
        forEachEdit(draft -> {
            for (Method method : List.of(Method.AUTO, Method.COMPOSE)) {
                try (LocalChecker checker = new LocalChecker(data, store, 2, MEMORY_BYTES)) {
                    check(checker, draft, options(true, method));
                }
                damageSome(folder, random);
            }
        });
    }

    @Test
    void aLaterProcessReusesAResultUnlessToldNotTo() {
        assertThat(checkAlone(Models.PUSHER, CheckOptions.DEFAULT).configurationsReused())
                .isZero();
        JobWork again = checkAlone(Models.PUSHER, CheckOptions.DEFAULT);
        assertThat(again.configurationsReused()).isEqualTo(2);
        assertThat(again.exploredStates()).isZero();
        for (CheckOptions forced : List.of(NO_REUSE, options(true, Method.EXPLORE))) {
            JobWork work = checkAlone(Models.PUSHER, forced);
            assertThat(work.configurationsReused()).isZero();
            assertThat(work.exploredStates()).isEqualTo(8);
        }
    }

    @Test
    void anEditRebuildsOnlyTheChangedModuleAndSaysWhich() {
        CheckOptions compose = options(true, Method.COMPOSE);
        checkAlone(Models.PUSHER, compose);
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            String edited = Models.PUSHER.replace("Cylinder(5)", "Cylinder(7)");
            Result.Complete result = Expectations.assertRight(
                    start(checker, edited, compose).result().join(), Models.parse(edited));
            assertThat(result.configurations())
                    .extracting(ConfigurationResult::reuse)
                    .containsExactly(
                            new Reuse(Source.COMPOSED, List.of("ctl", "cyl"), List.of(), List.of()),
                            new Reuse(Source.COMPOSED, List.of("ctl"), List.of("cyl"), List.of("Cylinder")));
        }
    }

    @ParameterizedTest
    @CsvSource({"x, y", "y, x"})
    void aHandshakeThatTakesNoTimeIsNamedInEachRevisionsOwnTerms(String asker, String answerer) {
        String text = """
                module Timer { place a = 1 transition tick : a[5, inf] -> a }
                module Ask { input condition ack output condition req = b place a = 1, b
                  transition raise : a -> b when not ack transition drop : b -> a when ack }
                module Answer { input condition req output condition ack = b place a = 1, b
                  transition up : a -> b when req transition down : b -> a when not req }
                configuration Idle { instance t : Timer }
                configuration Busy extends Idle { instance ASK : Ask instance ANSWER : Answer
                  connect ASK.req -> ANSWER.req connect ANSWER.ack -> ASK.ack }
                initial Idle switch go : Idle -> Busy switch stop : Busy -> Idle
                """.replace("ASK", asker).replace("ANSWER", answerer);
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            Result.Complete result = Expectations.assertRight(
                    start(checker, text, CheckOptions.DEFAULT).result().join(), Models.parse(text));

            assertThat(result.warnings())
                    .singleElement()
                    .asString()
                    .contains(asker + ".raise", asker + ".drop", "takes no time", "in Busy");
        }
    }

    @ParameterizedTest
    @CsvSource({"AUTO", "COMPOSE", "EXPLORE"})
    void theEditedModuleAloneIsNamedEvenIfTheEditChangesTheUnitOfTime(Method method) {
        checkAlone(Models.PUSHER, options(true, method));
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            String edited = Models.PUSHER.replace("Cylinder(5)", "Cylinder(6)");
            Result.Complete result = Expectations.assertRight(
                    start(checker, edited, options(true, method)).result().join(), Models.parse(edited));
            assertThat(result.configurations())
                    .extracting(configuration -> configuration.reuse().changed())
                    .containsExactly(List.of(), List.of("Cylinder"));
        }
    }

    @Test
    void badAndUnboundedModelsHarmNoOther() {
        String line = " configuration Line { instance source : Source }";
        try (LocalChecker checker = new LocalChecker(data, 2, 48L << 20)) {
            Job unbounded = start(checker, SOURCE + line, CheckOptions.DEFAULT);
            Job invalid = start(checker, "module", CheckOptions.DEFAULT);
            Job good = start(checker, Models.PUSHER, CheckOptions.DEFAULT);

            Expectations.assertRight(good.result().join(), Models.parse(Models.PUSHER));
            assertThat(invalid.result().join().status()).isEqualTo(Status.INVALID);
            assertThat(unbounded.result().join())
                    .isInstanceOfSatisfying(
                            Result.Unanswered.class,
                            result -> assertThat(result.error())
                                    .startsWith("configuration Line: ")
                                    .contains("source.made"));
        }
    }

    @Test
    void anUnboundedConfigurationThatIsNeverEnteredHoldsUpNotEvenOneThread() {
        String text = Models.PUSHER + HIDDEN_SOURCE
                + "configuration Flood { instance s : Source } switch never : Fast -> Flood when ctl.idle and ctl.worn";
        try (LocalChecker checker = new LocalChecker(data, 1, MEMORY_BYTES)) {
            Expectations.assertRight(start(checker, text, NO_REUSE).result().join(), Models.parse(text));
        }
    }

    private static void forEachEdit(Consumer<Draft> action) {
        for (int seed = 0; seed < MODELS / 6; seed++) {
            Draft draft = RandomModels.draft(seed);
            for (int edit = 0; edit < 6; edit++) {
                action.accept(draft);
                draft = draft.changed(edit);
            }
        }
    }

    private static void damageSome(Path folder, SplittableRandom random) {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(_ -> random.nextInt(32) == 0).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                if (bytes.length > 0) {
                    bytes[random.nextInt(bytes.length)]++;
                    Files.write(
                            file, random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length)));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JobWork checkAlone(String text, CheckOptions options) {
        try (LocalChecker checker = new LocalChecker(data, 2, MEMORY_BYTES)) {
            return Expectations.assertRight(
                            start(checker, text, options).result().join(), Models.parse(text))
                    .work();
        }
    }

    private static Result.Complete check(LocalChecker checker, Draft draft, CheckOptions options) {
        Job job = checker.check(draft.text(), () -> ModelReader.parse(draft.sources()), options);
        return Expectations.assertRight(job.result().join(), draft.model());
    }

    private static Job start(LocalChecker checker, String text, CheckOptions options) {
        return checker.check("model", () -> ModelReader.parse(Models.sources(text)), options);
    }

    private static CheckOptions options(boolean reuse, Method method) {
        return new CheckOptions(reuse, method, 0, Long.MAX_VALUE, false, 5_000);
    }
}
