package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.reachline.check.PropertyResult;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;

final class OwnPropertiesInterruptionTest {
    @Test
    void anInterruptionCostsTheTracesAndCausesButNoVerdict() {
        ParsedModel parsed = ModelReader.parse(Models.sources(ExtremeModels.stoppedStations(3)));
        Verdict failing =
                new Verdict(false, null, new Verdict.Trace(0, List.of(), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE));
        Supplier<List<PropertyResult>> worded = () -> new OwnProperties(
                        parsed.model(),
                        parsed.properties(),
                        Collections.nCopies(3, failing),
                        Map.of(),
                        new TraceRoom(),
                        true)
                .results(Set.of()).values().stream().toList();

        assertThat(worded.get())
                .allSatisfy(result -> assertThat(result.message()).contains("Likely cause"));
        assertThat(Interruption.call(() -> true, worded)).hasSize(3).allSatisfy(result -> {
            assertThat(result.holds()).isFalse();
            assertThat(result.message()).doesNotContain("Likely cause");
            assertThat(result.counterexample().traceLeftOut()).isNotNull();
        });
    }

    @Test
    void anInterruptionAtAnyMomentLeavesAFairResponseItsVerdict() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
        module M { place a = 1, b  transition t : a[1, 1] -> a  transition u : b -> a }
        configuration C { instance m : M }
        fair m.t  property p : m.a leads to m.b within 5
        """));
        Interpreter interpreter = new Interpreter(parsed.model());
        Verdict failing = new Verdict(
                false,
                null,
                new Verdict.Trace(
                        0,
                        List.of(interpreter
                                .edges(interpreter.initial())
                                .getFirst()
                                .move()),
                        0,
                        Witness.Path.WHOLE));

        for (int polls = 0; polls < 100; polls++) {
            AtomicInteger left = new AtomicInteger(polls);
            List<PropertyResult> results = Interruption.call(
                    () -> left.getAndDecrement() <= 0,
                    () -> new OwnProperties(
                                    parsed.model(),
                                    parsed.properties().stream()
                                            .filter(property -> property.name().equals("p"))
                                            .toList(),
                                    List.of(failing),
                                    Map.of(),
                                    new TraceRoom(),
                                    true)
                            .results(Set.of()).values().stream().toList());

            assertThat(results.getFirst().holds()).isFalse();
            assertThat(results.getFirst().message()).contains("need not come at all");
        }
    }
}
