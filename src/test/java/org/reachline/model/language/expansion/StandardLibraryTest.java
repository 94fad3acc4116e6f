package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Configuration;
import org.reachline.model.Invariant;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** Each module is driven by a signal that is high for 5 units and then low for 7, or by the events at its edges. */
final class StandardLibraryTest {
    @TempDir
    Path data;

    private Result check(String module, String input, String claim) {
        String wires = input.equals("put")
                ? "connect wave.up -> it.put  connect wave.down -> it.take"
                : "connect wave.q -> it." + input;
        String rig = """
            import standard
            module Wave { place low = 1, high  output condition q = high  output event up = rise  output event down = fall
              transition rise : low[7, inf] -> high  transition fall : high[5, inf] -> low }
            configuration C { instance wave : Wave  instance it : %s  %s  %s }
            deny vacuous_property
            """.formatted(module, wires, claim);
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            return checker.check("model", () -> Texts.parse(rig), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OnDelay(3)        | run    | wave.up leads to it.q after 3 within 3
            OnDelay(3)        | run    | wave.down leads to not it.q within 0
            OnDelay(6)        | run    | AG not it.q
            OffDelay(3)       | run    | wave.down leads to not it.q after 3 within 3
            OffDelay(3)       | run    | wave.up leads to it.q within 0
            OffDelay(8)       | run    | AG (it.q implies AG it.q)
            Pulse(2)          | run    | wave.up leads to it.elapsed after 2 within 2
            Pulse(9)          | run    | wave.up leads to it.elapsed after 9 within 9
            Pulse(2)          | run    | it.elapsed leads to it.elapsed after 12 within 12
            Edge              | signal | it.rising leads to it.falling after 5 within 5
            InputFilter(2, 0) | raw    | wave.down leads to not it.q after 2 within 2
            InputFilter(6, 0) | raw    | AG not it.q
            InputFilter(8, 1) | raw    | AG it.q
            Cylinder(2, 4)    | run    | wave.up leads to it.at_end after 2 within 4
            Cylinder(6, 6)    | run    | wave.down leads to it.returned after 6 within 6
            Conveyor(2, 1, 2) | put    | wave.up leads to it.arrived after 2 within 4
            Conveyor(2, 1, 2) | put    | wave.down leads to it.empty within 0
            Buffer(2)         | put    | AG (it.free and (wave.q implies it.ready) and (it.ready implies wave.q))
            """)
    void eachModuleKeepsItsTimes(String module, String input, String claim) {
        Result result = check(module, input, "property p : " + claim);
        assertThat(result).isInstanceOf(Result.Complete.class);
        assertThat(Findings.of(result)).isEmpty();
    }

    @Test
    void aWatchdogIsSilentUnlessItCanTrip() {
        assertThat(((Result.Complete) check("Watchdog(6)", "busy", "")).warnings())
                .isEmpty();
        assertThat(Findings.of(check("Watchdog(5)", "busy", "")))
                .map(Finding::rule)
                .containsExactly("it.never_trips");
    }

    @Test
    void aPartThatIsTakenTooEarlyIsALostEvent() {
        assertThat(Findings.of(check("Conveyor(3, 2, 2)", "put", "")))
                .map(Finding::rule)
                .contains("no_event_lost");
    }

    @Test
    void whatIsFoundInItsModulesPointsAtTheUsersInstance() {
        Configuration net = Models.parse("""
                import standard
                configuration C {
                  instance dog : Watchdog(5) }
                """).configurations().getFirst();
        assertThat(net.invariants())
                .singleElement()
                .extracting(Invariant::location)
                .hasToString("main.tnces:3:12");
        assertThat(net.transitions())
                .allMatch(step -> step.location().toString().equals("main.tnces:3:12"));

        assertThat(((Result.Complete) check("Conveyor(3, 2, 2)", "put", "")).failedProperties())
                .isNotEmpty()
                .allMatch(failure -> String.valueOf(failure.location()).startsWith("main.tnces:4:"));
    }

    @Test
    void aModuleOfTheModelHidesTheLibrarysOfItsName() {
        assertThat(Models.parse("import standard  module Edge { place own }  configuration C { instance e : Edge }")
                        .configurations()
                        .getFirst()
                        .places())
                .hasSize(1);
    }

    @Test
    void aWrongArgumentIsNamedWithTheInstanceThatHasIt() {
        assertThatThrownBy(() -> Models.parse("import standard  configuration C { instance door : InputFilter(3, 2) }"))
                .hasMessageContainingAll("comes to -1", "in instance 'door'");
    }
}
