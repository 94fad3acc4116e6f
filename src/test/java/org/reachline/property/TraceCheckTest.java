package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;

final class TraceCheckTest {
    @Test
    void aClaimAboutAllPathsIsRefutedOrConfirmedOnlyIfTheirStatesAreListed() {
        TraceCheck wrong = emptyTraceOf("AG EF ctl.worn");
        TraceCheck right = emptyTraceOf("EF (ctl.idle and ctl.worn)");

        assertThat(wrong.fault(0)).isNull();
        assertThat(wrong.isConfirmed()).isFalse();
        assertThat(wrong.fault(1_000_000)).contains("does not show");
        assertThat(right.fault(0)).isNull();
        assertThat(right.isConfirmed()).isFalse();
        assertThat(right.fault(1_000_000)).isNull();
        assertThat(right.isConfirmed()).isTrue();
    }

    @Test
    void aClaimAboutOnePathNeedsNoListing() {
        TraceCheck right = emptyTraceOf("AG not ctl.idle");

        assertThat(right.fault(0)).isNull();
        assertThat(right.isConfirmed()).isTrue();
        assertThat(emptyTraceOf("AG ctl.idle").fault(0)).contains("does not show");
    }

    @Test
    void theMemoryOfAListingIsNotTakenFromItsWork() {
        String valves = IntStream.range(0, 300)
                .mapToObj("instance v%d : Valve "::formatted)
                .collect(Collectors.joining());
        TraceCheck check = emptyTraceOf("""
                module M { place x = 1000, y, odd
                  transition f : x -> y  transition never : 1000 * y + x -> odd }
                module Valve { place idle = 1 }
                configuration A { instance m : M %s }
                """.formatted(valves), "EF m.odd");

        assertThat(check.fault(2_000_000)).isNull();
        assertThat(check.isConfirmed()).isTrue();
    }

    @Test
    void theOperandsOfAConjunctionAreNotCheckedInPairs() {
        String all = IntStream.range(0, 3_000)
                .mapToObj("(EF m.x < %d)"::formatted)
                .skip(2)
                .collect(Collectors.joining(" and "));
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place x = 1, y  transition f : x -> y }
                configuration A { instance m : M }
                property p : not (%s)""".formatted(all)));
        Interpreter interpreter = new Interpreter(parsed.model());
        List<Move> moves =
                List.of(interpreter.edges(interpreter.initial()).getFirst().move());
        TraceCheck check = new TraceCheck(
                interpreter,
                parsed.properties().getFirst().claim(),
                new Verdict.Trace(parsed.model().initial(), moves, Verdict.Trace.NO_LOOP, Witness.Path.WHOLE));
        // Each replay of the trace polls once.
        AtomicInteger polls = new AtomicInteger();

        Interruption.run(() -> polls.incrementAndGet() > 100_000, () -> {
            assertThat(check.fault(1_000_000)).isNull();
            assertThat(check.isConfirmed()).isTrue();
        });
    }

    private static TraceCheck emptyTraceOf(String property) {
        return emptyTraceOf(Models.PUSHER, property);
    }

    private static TraceCheck emptyTraceOf(String model, String property) {
        ParsedModel parsed = ModelReader.parse(Models.sources(model + "property p : " + property));
        return new TraceCheck(
                new Interpreter(parsed.model()),
                parsed.properties().getFirst().claim(),
                new Verdict.Trace(parsed.model().initial(), List.of(), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE));
    }
}
