package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.Sources;
import org.reachline.testing.KnownIssue;

/** A controller without a plant, against an older one. */
final class ControllersAloneTest extends WithGate {
    private static final String BLINKER = """
            <FBType Name="Blinker"><InterfaceList>
              <EventInputs><Event Name="GO"/></EventInputs><EventOutputs><Event Name="DONE"/></EventOutputs>
            </InterfaceList><FBNetwork><FB Name="delay" Type="E_DELAY"><Parameter Name="DT" Value="T#800ms"/></FB>
              <EventConnections><Connection Source="GO" Destination="delay.START"/><Connection Source="delay.EO" Destination="DONE"/></EventConnections>
            </FBNetwork></FBType>
            """;

    private static final String SYSTEM = """
            <System Name="Hall">
              <Application Name="Line"><SubAppNetwork><FB Name="first" Type="Count"/>
                <SubApp Name="Line"><SubAppInterfaceList/><SubAppNetwork><FB Name="second" Type="Count"/></SubAppNetwork></SubApp>
              </SubAppNetwork></Application>
            </System>
            """;

    private static final String LOGIC = """
            <FBType Name="Logic"><InterfaceList>
              <EventInputs><Event Name="GO"/><Event Name="DONE"/>%s</EventInputs>%s
            </InterfaceList><BasicFB><ECC><ECState Name="Idle"/><ECState Name="Run"/>%s
              <ECTransition Source="Idle" Destination="Run" Condition="GO"/>
              <ECTransition Source="Run" Destination="Idle" Condition="DONE"/>
            </ECC></BasicFB></FBType>
            """;

    private static final String INPUT = "<InputVars><VarDeclaration Name=\"K\" Type=\"INT\"/></InputVars>";

    @Test
    void anotherTimeIsNoOtherSetting() {
        assertThat(weakened(files("Blinker.fbt", BLINKER), files("Blinker.fbt", BLINKER.replace("800ms", "900ms"))))
                .isEmpty();
    }

    @Test
    void aNewInputIsNoNewCycle() {
        String revised = BLINKER.replace("<Event Name=\"GO\"/>", "<Event Name=\"GO\"/><Event Name=\"HALT\"/>")
                .replace(
                        "<EventConnections>",
                        "<EventConnections><Connection Source=\"HALT\" Destination=\"delay.STOP\"/>");

        assertThat(weakened(files("Blinker.fbt", BLINKER), files("Blinker.fbt", revised)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            trigger Line.second.PART | the option 'trigger' of Line is changed
            application Line.Line | the option 'application' of Line is changed
            io Count              | property Line.first.never_stops is gone
            """)
    void anOptionThatLeavesSomethingOutChecksLess(String option, String loss) {
        Sources system = files("Hall.sys", SYSTEM);

        assertThat(weakened(
                        system.withBlockOptions(List.of("application Line", "anytime first.PART")),
                        system.withBlockOptions(
                                option.startsWith("application")
                                        ? List.of(option)
                                        : List.of("application Line", "anytime first.PART", option))))
                .anyMatch(line -> line.startsWith(loss));
    }

    @ParameterizedTest
    @CsvSource({"Jam, true", "Idle, false"})
    void aNewInputMayLeadOutOfAJamButNotHideIt(String target, boolean hides) {
        String jam = """
                <ECState Name="Jam"/><ECTransition Source="Run" Destination="Jam" Condition="GO"/>
                <ECTransition Source="Jam" Destination="%s" Condition="TEST"/>
                """.formatted(target);

        assertThat(weakened(
                        files("Logic.fbt", LOGIC.formatted("", "", "")),
                        files("Logic.fbt", LOGIC.formatted("<Event Name=\"TEST\"/>", "", jam))))
                .map(line -> line.contains("never_stops is met only by reactions to further events"))
                .isEqualTo(hides ? List.of(true) : List.of());
    }

    @Test
    void theOldModelGetsOnlyTheOptionsOfWhatItHas() {
        String revised = LOGIC.formatted(
                "<Event Name=\"INIT\"><With Var=\"K\"/></Event>",
                INPUT,
                "<ECTransition Source=\"Run\" Destination=\"Idle\" Condition=\"INIT[K > 1]\"/>");
        Sources old = files("Logic.fbt", LOGIC.formatted("", "", ""));
        Sources revision =
                files("Logic.fbt", revised).withBlockOptions(List.of("range k = 0..3", "anytime INIT", "anytime go"));

        assertThat(OldModel.askedLike(revision, old).asked().blockOptions()).containsExactly("anytime go");
        assertThat(OldModel.askedLike(revision, files("Logic.fbt", revised)).asked())
                .isEqualTo(revision.asked());
        assertThat(weakened(old, revision)).isEmpty();
    }

    @Test
    void aNewInputThatMayReplaceAnOldOneMustTakeItsValues() {
        Sources old = files("Logic.fbt", LOGIC.formatted("", INPUT, "")).withBlockOptions(List.of("range K=0..3"));
        Sources renamed = files("Logic.fbt", LOGIC.formatted("", INPUT.replace("\"K\"", "\"L\""), ""));

        assertThat(weakened(old, renamed.withBlockOptions(List.of("range L=0..4"))))
                .isEmpty();
        assertThat(weakened(old, renamed.withBlockOptions(List.of("range L=0..2"))))
                .singleElement()
                .asString()
                .contains("K is gone, and a new input lacks some of its values");
    }

    @Test
    void aWideNewInputDoesNotCoverANarrowedOne() {
        String two = INPUT.replace("<VarDeclaration", "<VarDeclaration Name=\"J\" Type=\"INT\"/><VarDeclaration");
        Sources old = files("Logic.fbt", LOGIC.formatted("", two, ""));
        Sources renamed = files(
                "Logic.fbt", LOGIC.formatted("", two.replace("\"K\"", "\"M\"").replace("\"J\"", "\"X\""), ""));

        assertThat(weakened(
                        old.withBlockOptions(List.of("range K=0..3", "range J=0..3")),
                        renamed.withBlockOptions(List.of("range M=0..2", "range X=0..3"))))
                .anyMatch(loss -> loss.contains("K is gone"));
    }

    @Test
    void aRevisionMayDropAnInputForWhichTheOldModelHasItsOwnRange() {
        Sources old = files("Logic.fbt", LOGIC.formatted("", INPUT, "")).withBlockOptions(List.of("range K=0..3"));

        assertThat(weakened(old, files("Logic.fbt", LOGIC.formatted("", "", ""))))
                .isEmpty();
    }

    @Test
    @KnownIssue(
            because = "the moves of an ECC are told apart by the controller's events and timers, and not by its own",
            failsWith = "is met only by reactions to further events")
    void aDelayMayComeBeforeABlock() {
        String direct = """
                <FBType Name="Room"><InterfaceList><EventInputs><Event Name="GO"/></EventInputs></InterfaceList>
                <FBNetwork><FB Name="toggle" Type="Toggle"/>
                  <EventConnections><Connection Source="GO" Destination="toggle.GO"/></EventConnections>
                </FBNetwork></FBType>
                """;
        String delayed = direct.replace("<EventConnections><Connection Source=\"GO\"", """
                <FB Name="wait" Type="E_DELAY"><Parameter Name="DT" Value="T#2ms"/></FB>
                <EventConnections><Connection Source="GO" Destination="wait.START"/><Connection Source="wait.EO"
                """);

        assertThat(weakened(room(direct), room(delayed))).isEmpty();
    }

    private static Sources room(String text) {
        String toggle = LOGIC.formatted("", "", "").replace("Logic", "Toggle").replace("n=\"DONE", "n=\"GO");
        return new Sources(
                "Room.fbt",
                Map.of(
                        "Room.fbt", text.getBytes(StandardCharsets.UTF_8),
                        "Toggle.fbt", toggle.getBytes(StandardCharsets.UTF_8)));
    }

    private List<String> weakened(Sources old, Sources revised) {
        return gate.compare(old, revised, gate::check).against().weakened();
    }

    private static Sources files(String main, String text) {
        Map<String, byte[]> files = new HashMap<>(
                Maps.filterKeys(EditedLines.files(EditedLines.CONTROLLED).files(), name -> name.endsWith(".fbt")));
        files.replaceAll((_, block) -> new String(block, StandardCharsets.UTF_8)
                .replace("STEP > 0", "TRUE")
                .getBytes(StandardCharsets.UTF_8));
        files.put(main, text.getBytes(StandardCharsets.UTF_8));
        return new Sources(main, files);
    }
}
