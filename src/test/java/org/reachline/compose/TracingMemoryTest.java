package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

final class TracingMemoryTest {
    /** It puts the goal over 250,000 steps away. */
    private static final String ODOMETER = "instance odometer : Odometer";

    @Test
    void aTraceThatLacksMemoryCostsNeitherTheCountsNorAnyVerdict() {
        Outcome outcome = new Composer(Store.NONE, new MemoryPool(3 << 20))
                .compose(counters(4, "", "not"), _ -> {})
                .outcome();

        assertThat(outcome.shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(161).pow(4));
        assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true);
        assertThat(outcome.verdicts().getFirst().trace().path()).isEqualTo(Witness.Path.NOT_FOUND);
    }

    @Test
    void aTraceThatTakesFarLongerThanItsVerdictDoesNotCostIt() {
        List<Outcome> shown = new ArrayList<>();

        assertThatExceptionOfType(CancellationException.class).isThrownBy(() -> composeWithin(3, "", shown));

        assertThat(shown).isNotEmpty().allSatisfy(outcome -> {
            assertThat(outcome.shares().getFirst().states())
                    .isEqualTo(BigInteger.valueOf(161).pow(16));
            assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true);
            assertThat(outcome.definitive()).isFalse();
        });
    }

    @Test
    void aFarTraceThatMustKeepWithinASetIsFound() {
        Outcome outcome = composeWithin(100, "", new ArrayList<>());

        Task task = counters(16, "", "not");
        List<Move> moves = outcome.verdicts().getFirst().trace().moves();
        assertThat(moves).hasSizeGreaterThanOrEqualTo(15 * 160);
        assertThat(new TraceCheck(
                                new Interpreter(task.model()),
                                task.claims().getFirst(),
                                new Verdict.Trace(
                                        task.model().initial(), moves, Verdict.Trace.NO_LOOP, Witness.Path.WHOLE))
                        .fault(0))
                .isNull();
    }

    @Test
    @KnownIssue(
            because = "it cannot tell that the trace is too long, and so uses up its allowance",
            failsWith = "three times the polls of the verdicts")
    void aCompositionDoesNotWaitLongForATraceThatIsTooLongToGive() {
        Budget thriceTheVerdicts = new Budget() {
            private long polls;
            private long most = Long.MAX_VALUE;

            @Override
            public void poll(long statesKnown) {
                if (++polls > most) {
                    throw new CancellationException("three times the polls of the verdicts");
                }
            }

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                if (outcome.undecidedClaims() == 0) {
                    most = Math.min(most, 3 * polls);
                }
            }
        };

        assertThat(new Composer(Store.NONE, new MemoryPool(1 << 28))
                        .compose(counters(16, ODOMETER, "not"), thriceTheVerdicts)
                        .outcome()
                        .verdicts())
                .extracting(Verdict::holds)
                .containsExactly(false, true);
    }

    @Test
    void aSlowTraceDoesNotCostTheVerdictOnTimeLocks() {
        List<Outcome> shown = new ArrayList<>();

        var _ = catchThrowable(() -> composeWithin(3, "instance loop : Loop", shown));

        assertThat(shown.getLast().knowsTimeLocks()).isTrue();
    }

    /** A poll stands for a fixed amount of work, so this is a time limit that reads no clock. */
    private static Outcome composeWithin(int timesTheVerdicts, String more, List<Outcome> shown) {
        Composer composer = new Composer(Store.NONE, new MemoryPool(1 << 28));
        AtomicInteger withoutTrace = new AtomicInteger();
        composer.compose(counters(16, more, ""), _ -> withoutTrace.incrementAndGet());
        AtomicInteger polls = new AtomicInteger();
        Budget limit = new Budget() {
            @Override
            public void poll(long statesKnown) {
                if (polls.incrementAndGet() > timesTheVerdicts * withoutTrace.get()) {
                    throw new CancellationException();
                }
            }

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                if (outcome.undecidedClaims() == 0) {
                    shown.add(outcome);
                }
            }
        };
        return composer.compose(counters(16, more, "not"), limit).outcome();
    }

    /** The states at each distance from the goal take far more room than all states together. */
    private static Task counters(int count, String more, String negation) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Counter { place left = 160, done  transition count : left -> done }
                module Odometer { place laps = 500, left = 500, done
                  transition count : left -> done  transition lap : laps + 500 * done -> 500 * left }
                module Loop { place a = 1, b, rest
                  transition there : a -> b  transition back : b -> a
                  transition leave : b -> rest  transition enter : rest[2, inf] -> a }
                configuration Grid { instance first : Counter  %s %s }
                property far : %s E[ first.left U (%s first.left) ]
                property ends : EF first.done
                """.formatted(
                        ExtremeModels.repeat(count - 1, "instance c# : Counter"),
                        more,
                        negation,
                        ExtremeModels.repeat(count - 1, "not c#.left and")
                                + (more.equals(ODOMETER) ? " not odometer.laps and" : ""))));
        return new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
    }
}
