package org.reachline.check.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.language.Sources;

/** A range stays with its variable, wherever the controller stands. */
final class ControllerRangesTest extends WithGate {
    private static final String BLOCK = """
            <FBType Name="%s"><InterfaceList><EventInputs><Event Name="PART"/></EventInputs></InterfaceList>
            <BasicFB><InternalVars><VarDeclaration Name="A" Type="INT"/><VarDeclaration Name="B" Type="INT"/></InternalVars>
            <ECC><ECState Name="Up"><ECAction Algorithm="up"/></ECState><ECTransition Source="Up" Destination="Up" Condition="PART"/></ECC>
            <Algorithm Name="up"><ST><![CDATA[A := (A + 1) MOD 3; B := (B + 1) MOD 2;]]></ST></Algorithm></BasicFB></FBType>
            """;
    private static final String MODEL = """
            import "Small.fbt" with range "A=0..3"
            import "Big.fbt" with range "A=0..9"
            import "Spare.fbt" with range "A=0..5"
            module Feeder { output event seen = feed  place gap = 1  transition feed : gap[1, 1] -> gap }
            module Reserve { instance inner : Small }
            configuration Line { instance feeder : Feeder  instance plc : Small  instance twin : Big  connect feeder.seen -> plc.PART, twin.PART }
            initial Line
            """;
    private static final String FAST = "configuration Fast extends Line { instance %s }  switch s : Line <-> Fast";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A=0..3                           | B=0..3                           | the range of plc.A is gone in Line
            A=0..5                           | A=0..6                           | the range of A is wider in module Spare
            inner : Small                    | inner : Big                      | the range of inner.A is wider in module Reserve
            plc : Small  instance twin : Big | plc : Big  instance twin : Small | the range of plc.A is wider in Line
            """)
    void aRangeMayNotWidenOrMove(String text, String replacement, String loss) {
        assertThat(weakened(files(MODEL.replace(text, replacement), BLOCK))).containsExactly(loss);
    }

    @Test
    void aNewModeIsHeldToTheRangesOfItsBase() {
        Sources wider = files(MODEL + FAST.formatted("plc : Big"), BLOCK);

        assertThat(weakened(wider)).containsExactly("the range of plc.A is wider in Fast");
        assertThat(weakened(wider, "plc.A")).isEmpty();
        assertThat(weakened(files(MODEL + FAST.formatted("twin : Small"), BLOCK)))
                .isEmpty();
    }

    @Test
    void aRangeMayFollowItsRenamedVariable() {
        assertThat(weakened(files(MODEL.replace("A=", "C="), BLOCK.replaceAll("\\bA\\b", "C"))))
                .isEmpty();
    }

    @Test
    void aRangeMayNotMoveBetweenVariablesThatAreRenamedAndReordered() {
        String swapped = BLOCK.replace("A := (A", "Y := (Y")
                .replace("B := (B", "X := (X")
                .replace("\"A\"", "\"X\"")
                .replace("\"B\"", "\"Y\"");

        assertThat(weakened(files(MODEL.replace("A=", "X="), swapped)))
                .as("the range that has moved")
                .isNotEmpty();
        assertThat(weakened(files(MODEL.replace("A=", "Y="), swapped)))
                .as("only the unused controller has no net that tells its variables apart")
                .isNotEmpty();
        String used = MODEL.replace("import \"Spare.fbt\" with range \"A=0..5\"", "");
        assertThat(weakened(files(used, BLOCK), files(used.replace("A=", "X="), swapped)))
                .isNotEmpty();
        assertThat(weakened(files(used, BLOCK), files(used.replace("A=", "Y="), swapped)))
                .isEmpty();
    }

    @Test
    void aBlockWithScratchVariablesMayBeRenamed() {
        assertThat(weakened(withScratch("tally", 4), withScratch("parts", 4))).isEmpty();
        assertThat(weakened(withScratch("tally", 4), withScratch("parts", 5))).isNotEmpty();
    }

    private static Sources withScratch(String instance, int greatest) {
        String block = BLOCK.formatted("Tally")
                .replace("A := (A + 1) MOD 3; B := (B + 1) MOD 2;", "B := A + 1; A := B MOD 3;")
                .replace("</InternalVars>", "<VarDeclaration Name=\"spare\" Type=\"INT\"/></InternalVars>");
        String counter = """
                <FBType Name="Counter"><InterfaceList><EventInputs><Event Name="PART"/></EventInputs></InterfaceList>
                <FBNetwork><FB Name="%1$s" Type="Tally"/>
                <EventConnections><Connection Source="PART" Destination="%1$s.PART"/></EventConnections></FBNetwork></FBType>
                """.formatted(instance);
        String model = """
                import "Counter.fbt" with range "%1$s.A=0..3", range "%1$s.B=0..%2$s"
                module Feeder { output event seen = feed  place gap = 1  transition feed : gap[1, 1] -> gap }
                configuration Line { instance feeder : Feeder  instance plc : Counter  connect feeder.seen -> plc.PART }
                """.formatted(instance, greatest);
        return new Sources(
                "main.tnces",
                Map.of(
                        "main.tnces", model.getBytes(UTF_8),
                        "Counter.fbt", counter.getBytes(UTF_8),
                        "Tally.fbt", block.getBytes(UTF_8)));
    }

    private List<String> weakened(Sources revised, String... accepted) {
        return weakened(files(MODEL, BLOCK), revised, accepted);
    }

    private List<String> weakened(Sources old, Sources revised, String... accepted) {
        return gate.compare(old, revised, gate::check, accepted).against().weakened();
    }

    private static Sources files(String model, String block) {
        return new Sources(
                "main.tnces",
                Map.of(
                        "main.tnces", model.getBytes(UTF_8),
                        "Small.fbt", block.formatted("Small").getBytes(UTF_8),
                        "Big.fbt", block.formatted("Big").getBytes(UTF_8),
                        "Spare.fbt", block.formatted("Spare").getBytes(UTF_8)));
    }
}
