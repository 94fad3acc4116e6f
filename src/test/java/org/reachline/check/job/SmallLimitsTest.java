package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Expectations;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.witness.Tracer;
import org.reachline.model.State;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

/**
 * Checks small models with the limits on traces, memory and batches shrunk until those models reach them. For a long
 * run, or to replay one seed, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}.
 */
final class SmallLimitsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 300);
    private static final CheckOptions ON_TWO_OWNERS =
            new CheckOptions(false, CheckOptions.Method.EXPLORE, 1, Long.MAX_VALUE, false, 5_000);

    private final AtomicInteger tooLong = new AtomicInteger();
    private final AtomicInteger notFound = new AtomicInteger();

    @TempDir
    Path folder;

    @Test
    void limitsCostTracesButChangeNoCountOrVerdict() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            check(
                    ModelReader.parse(
                            seed % 3 == 0 ? RandomModels.draft(seed).sources() : Models.sources(SwitchWebs.text(seed))),
                    seed);
        }
        assertThat(tooLong.longValue()).isGreaterThanOrEqualTo(SEEDS / 10);
        assertThat(notFound.longValue()).isGreaterThanOrEqualTo(SEEDS / 10);
    }

    /** The group of A and B is answered for both entries, and only B, which is never entered, leads to X. */
    @Test
    void anExitWithoutItsTraceIsNotCreditedToAnotherEntry() {
        String text = """
                module Lamp { place lit = 1, dark, off  transition a : lit[1, inf] -> dark  transition b : dark[1, inf] -> lit }
                module Count(n) { place left = n  transition t : left[1, inf] -> }
                module Dead { place p = 1 }
                configuration Start { instance z : Lamp }
                configuration A { instance k : Lamp }
                configuration B { instance k : Lamp  instance c : Count(9) }
                configuration X { instance d : Dead }
                initial Start
                switch go : Start -> A
                switch never : Start -> B when z.off
                switch join : A -> B when k.off keep k
                switch out : B -> X when c.left == 0
                """;
        for (long seed = 0; seed < 20; seed++) {
            assertThat(check(ModelReader.parse(Models.sources(text)), seed).deadlock())
                    .isFalse();
        }
    }

    private Result.Complete check(ParsedModel parsed, long seed) {
        Random random = new Random(new Random(seed).nextLong());
        WorkLimits portions = new WorkLimits(1 + random.nextInt(4), 32 << random.nextInt(3));
        try (LocalExplorer explorer = new LocalExplorer(
                folder, new MemoryPool(1 << 30), task -> new ClockSetSpace(CanonicalTask.decode(task), portions))) {
            ScriptedRunner runner = new ScriptedRunner(random.nextLong(), task -> {
                CanonicalTask canonical = CanonicalTask.of(task);
                Outcome outcome = explorer.start(canonical.bytes(), ON_TWO_OWNERS, 2)
                        .outcome()
                        .join();
                return tracedAgain(task, canonical.restore(outcome), random);
            });
            Job job = JobDriver.start(
                    JobLabel.of("seed " + seed, "job", Duration.ZERO),
                    parsed,
                    CheckOptions.DEFAULT,
                    runner,
                    Runnable::run,
                    new TraceBudget(random.nextInt(8)));
            runner.answerAll(_ -> true);
            return Expectations.assertRight(job.result().resultNow(), parsed.model());
        }
    }

    /** Seeks the paths to an outcome's sighted goals once more, with a few moves, and with anything from no memory to enough. */
    private Outcome tracedAgain(Task task, Outcome outcome, Random random) {
        Interpreter interpreter = new Interpreter(task.model());
        Map<Boolean, List<Witness>> timeLocks = outcome.witnesses().stream()
                .collect(Collectors.partitioningBy(witness -> witness.goal().kind() == Goal.Kind.TIME_LOCK));
        List<Sighting> sightings = timeLocks.get(false).stream()
                .map(witness -> new Sighting(
                        witness.goal(),
                        interpreter
                                .replay(State.declared(task.model(), witness.entry()), witness.moves())
                                .end()
                                .marking()))
                .toList();
        MemoryPool memory = new MemoryPool(1L << random.nextInt(16, 28));
        try (Tracer tracer = new Tracer(task, sightings, memory, random.nextInt(4))) {
            while (tracer.advance()) {}
            for (Witness witness : tracer.witnesses()) {
                tooLong.addAndGet(witness.path() == Witness.Path.CROWDED_OUT ? 1 : 0);
                notFound.addAndGet(witness.path() == Witness.Path.NOT_FOUND ? 1 : 0);
            }
            List<Witness> witnesses = Stream.concat(tracer.witnesses().stream(), timeLocks.get(true).stream())
                    .toList();
            return new Outcome(true, outcome.shares(), witnesses, outcome.work(), List.of(), outcome.knowsTimeLocks());
        }
    }
}
