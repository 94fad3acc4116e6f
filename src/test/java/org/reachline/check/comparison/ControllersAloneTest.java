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
import org.reachline.model.language.Sources;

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
