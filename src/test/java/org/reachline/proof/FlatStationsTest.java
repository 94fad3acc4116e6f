package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.language.ModelReader;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.proof.line.Station;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;

/** A model without composite modules gets stations from its wiring. */
class FlatStationsTest {
    private static final String PRESSES = """
            import standard
            module Control {
              input event put  input condition down, up
              output condition free = idle  output condition push = pressing
              place idle = 1, pressing, lifting
              transition start : idle -> pressing on put
              transition turn : pressing -> lifting when down
              transition done : lifting -> idle when up
            }
            module Robot {
              input condition free[1..2]  output event put[k in 1..2] = give[k]  output condition moving = away
              place home = 1, away
              transition give[k in 1..2] : home -> away when free[k]  transition back : away[2, 3] -> home
            }
            configuration Line {
              instance robot : Robot  instance parts : Buffer(5)
              instance ctl[1..2] : Control  instance ram[1..2] : Cylinder(3, 4)  instance lamp[1..2] : OffDelay(1)
              for k in 1..2 {
                connect robot.put[k] -> ctl[k].put  connect ctl[k].free -> robot.free[k]
                connect ctl[k].push -> ram[k].run, lamp[k].run
                connect ram[k].at_end -> ctl[k].down  connect ram[k].at_home -> ctl[k].up
              }
              property claim : ctl[1].start leads to ctl[1].done within %d
            }
            %s
            """;

    private static List<List<String>> groupsOf(String text) {
        return new StationLine(ModelReader.read(Models.sources(text)))
                .stations().stream()
                        .filter(Station::composite)
                        .map(Station::instances)
                        .toList();
    }

    @Test
    void aControllerItsDriveAndItsLampAreOneStation() {
        assertThat(groupsOf(PRESSES.formatted(8, "")))
                .containsExactly(List.of("ctl[1]", "lamp[1]", "ram[1]"), List.of("ctl[2]", "lamp[2]", "ram[2]"));
        assertThat(LadderRuns.proofOf(LadderRuns.climb(PRESSES.formatted(8, "")), "claim")
                        .orElseThrow()
                        .provedBy())
                .isEqualTo("its station alone");
        assertThat(new ProofComparison().outcomeOf("claim", PRESSES.formatted(7, "")))
                .isEqualTo(Outcome.FALSE);
    }

    @Test
    void aSwitchThatKeepsOnlyAPartOfALoopSplitsIt() {
        String text = PRESSES.formatted(
                8,
                "switch again : Line -> Line when ram[1].out keep robot, parts, ctl[1], lamp[1], ctl[2], lamp[2], ram[2]");
        assertThat(groupsOf(text)).noneMatch(group -> group.contains("ram[1]"));
        new ProofComparison().compare(text, "");
    }
}
