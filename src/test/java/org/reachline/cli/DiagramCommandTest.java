package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.Instance;
import org.reachline.model.InstancePaths;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

class DiagramCommandTest {
    @TempDir
    Path folder;

    @Test
    void drawsAConfigurationWithAllThatItInherits() throws IOException {
        assertThat(draw(pusher(), "--configuration", "Slow"))
                .contains("0 [label=\"ctl\\n: Pusher\"", "1 [label=\"cyl\\n: Cylinder(5)\"")
                .contains("0 -> 1 [label=\"push \u2192 extend\\npull \u2192 retract\", color=firebrick")
                .contains("1 -> 0 [label=\"home \u2192 home\", color=steelblue");
        assertThat(draw(pusher())).contains("label=\"Fast\"", "Cylinder(3)");
    }

    @Test
    void drawsAModulesPlacesTransitionsTimesAndPorts() throws IOException {
        assertThat(draw(pusher(), "--module", "Cylinder"))
                .contains(
                        "[label=\"retracted\\n\u25CF\", shape=ellipse]",
                        "[label=\"[travel, inf]\"]",
                        "[label=\"extend\", shape=cds]",
                        "[label=\"home\\n= retracted\", shape=cds]");
    }

    @Test
    void drawsEachModuleOfTheFactory() throws IOException {
        Path factory = Path.of("examples/factory/main.tnces");
        List<String> modules = InstancePaths.in(
                        ModelReader.read(factory).configurations().getFirst())
                .map(Instance::module)
                .distinct()
                .toList();
        assertThat(modules).hasSizeGreaterThan(10);
        for (String module : modules) {
            assertThat(draw(factory, "--module", module)).contains("label=\"" + module + "\"", " -> ");
        }
    }

    @Test
    void aNetsNamesStayText() throws IOException {
        Path net = Files.writeString(folder.resolve("net.pnml"), """
                <pnml><net id="n" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="g">
                <place id='a"];\\N'/><transition id="t"/><arc id="x" source='a"];\\N' target="t"/>
                </page></net></pnml>
                """);
        assertThat(draw(net)).contains("0 [label=\"a\\\"];\\\\N\", shape=ellipse]", "0 -> 1");
    }

    @Test
    void refusesAnUnknownNameAndAFileOfAnotherKind() throws IOException {
        assertThat(CommandRun.of("diagram", pusher(), "--module", "Cylindre")
                        .expect(2)
                        .err())
                .contains("no module 'Cylindre'", "'Cylinder'");
        Path own = Files.writeString(folder.resolve("own.dot"), "digraph diagram { a -> b }");
        CommandRun.of("diagram", pusher(), "-o", own).expect(2);
        assertThat(own).hasContent("digraph diagram { a -> b }");
    }

    @Test
    void refusesToWriteGraphvizTextUnderAPicturesName() throws IOException {
        Path picture = folder.resolve("line.svg");
        assertThat(CommandRun.of("diagram", pusher(), "-o", picture).expect(2).err())
                .contains("| dot -Tsvg -o");
        assertThat(picture).doesNotExist();
    }

    @Test
    void anInstancesArgumentsAreShownAsTimes() throws IOException {
        Path model = Files.writeString(
                folder.resolve("timed.tnces"),
                "import standard  unit 10ms  configuration C { instance belt : Conveyor(3, 350ms, 1s) }");
        assertThat(draw(model)).contains("Conveyor(3, 350ms, 1000ms)");
    }

    private Path pusher() throws IOException {
        return Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
    }

    /** Joins the pieces of each string, as Graphviz does. */
    private String draw(Path model, Object... options) throws IOException {
        Path file = folder.resolve("out.dot");
        CommandRun.of(ObjectArrays.concat(new Object[] {"diagram", model, "-o", file}, options, Object.class))
                .expect(0);
        return Files.readString(file).replace("\" + \"", "");
    }
}
