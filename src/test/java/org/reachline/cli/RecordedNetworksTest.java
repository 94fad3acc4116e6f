package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.run.Reaction;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * Random systems with nested subapplications run as they did on FORTE 3.1.0. The file has two lines for each: what its blocks of the
 * type OUT_ANY_CONSOLE printed there after the start, in order, and the system.
 */
class RecordedNetworksTest {
    @TempDir
    Path folder;

    /** They do what FORTE's own blocks of these names do. */
    @BeforeEach
    void writeTypes() throws IOException {
        List<BlockXml> types = new ArrayList<>(List.of(
                new BlockXml("OUT_ANY_CONSOLE")
                        .in("REQ QI IN")
                        .vars("Input", "QI BOOL", "IN ANY")
                        .on("REQ", ""),
                new BlockXml("E_SWITCH")
                        .in("EI G")
                        .out("EO0", "EO1")
                        .vars("Input", "G BOOL")
                        .on("EI[G]", "", "EO1")
                        .on("EI", "", "EO0"),
                new BlockXml("E_T_FF")
                        .in("CLK")
                        .out("EO Q")
                        .vars("Output", "Q BOOL")
                        .on("CLK", "Q := NOT Q;", "EO"),
                new BlockXml("E_CTU")
                        .in("CU PV", "R")
                        .out("CUO Q CV", "RO Q CV")
                        .vars("Input", "PV UINT")
                        .vars("Output", "Q BOOL", "CV UINT")
                        .on("CU", "CV := CV + 1; Q := CV >= PV;", "CUO")
                        .on("R", "CV := 0; Q := FALSE;", "RO"),
                new BlockXml("Change")
                        .in("CLK D")
                        .out("EO Q")
                        .vars("Input", "D BOOL")
                        .vars("Output", "Q BOOL")
                        .on("CLK[D <> Q]", "Q := D;", "EO"),
                new BlockXml("E_R_TRIG")
                        .in("EI QI")
                        .out("EO")
                        .vars("Input", "QI BOOL")
                        .block("change", "Change")
                        .block("rise", "E_SWITCH")
                        .wire("Event", "EI change.CLK", "change.EO rise.EI", "rise.EO1 EO")
                        .wire("Data", "QI change.D", "change.Q rise.G")));
        for (String name : List.of("F_SUB", "F_MUL", "F_GT")) {
            types.add(BlockXml.function(name, name.equals("F_GT") ? "BOOL" : "ANY_NUM"));
        }
        for (BlockXml type : types) {
            var _ = type.write(folder, "fbt");
        }
    }

    @Test
    void eachProbeSeesTheValuesThatItSawOnForteInTheSameOrder() throws IOException {
        List<String> lines = Resources.readLines(Resources.getResource("iec61499/forte-networks.txt"), UTF_8);
        List<String> printed = new ArrayList<>();
        for (int line = 1; line < lines.size(); line += 2) {
            printed.add(run(Files.writeString(folder.resolve("S.sys"), lines.get(line))));
        }

        assertSoftly(softly -> {
            softly.assertThat(printed).hasSizeGreaterThan(20);
            for (int index = 0; index < printed.size(); index++) {
                softly.assertThat(printed.get(index))
                        .as("line %s", 2 * index + 1)
                        .isEqualTo(lines.get(2 * index));
            }
        });
    }

    private String run(Path system) {
        try {
            return probed(new BlockFolder(folder).controller(system, List.of()));
        } catch (ModelException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }

    private static String probed(Controller controller) {
        CellStore store = new CellStore(cell -> cell.initial);
        List<String> printed = new ArrayList<>();
        Reaction reaction = new Reaction(store, controller.boundary(), event -> {
            Block block = event.block;
            if (block.type.equals("OUT_ANY_CONSOLE")) {
                Variable seen = block.sources.getOrDefault("IN", requireNonNull(block.inputs.get("IN")));
                StValue value = store.look(store.get(seen.cells().getFirst()));
                printed.add(
                        block.instance.name() + "=" + (value instanceof StValue.Known(long number) ? number : value));
            }
        });
        controller.boundary().atStart.forEach(reaction::receive);
        reaction.finish();
        return String.join(" ", printed);
    }
}
