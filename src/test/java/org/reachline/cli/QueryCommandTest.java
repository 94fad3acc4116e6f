package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.language.Sources;
import org.reachline.testing.Models;

/** A query reads its names and the model as a property would, and has the same doubts. */
final class QueryCommandTest {
    private static final String NET = """
            <pnml><net id="n"><place id="raw"><initialMarking><text>1</text></initialMarking></place><place id="in">%s</place>
            <place id="deadlock"/><transition id="load"/><transition id="load.retry"/>
            <arc id="a" source="raw" target="load"/><arc id="b" source="load" target="in"/>
            <arc id="c" source="in" target="load.retry"/><arc id="d" source="load.retry" target="in"/></net></pnml>""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"fair g.grip, compose", "fair g.grip, explore", "rare g.miss, compose", "rare g.miss, explore"})
    void aCountHeedsFairnessThoughTheStoreHasItWithout(String line, String method) throws IOException {
        String gripper = """
                module Gripper { place trying = 1, done  transition miss : trying[1, inf] -> trying
                  transition grip : trying[1, inf] -> done  transition again : done[1, inf] -> trying }
                configuration Line { instance g : Gripper }
                """;
        ModelOnDisk fair = ModelOnDisk.of(folder, gripper + line);

        assertThat(ModelOnDisk.of(folder, gripper)
                        .answer(0, "AF g.done", "--method", method)
                        .path("states"))
                .hasToString("1");
        assertThat(fair.answer(0, "AF g.done", "--method", method).path("states"))
                .hasToString("2");
        assertThat(fair.answer(0, "EG not g.done", "--method", method).path("states"))
                .hasToString("0");
    }

    @Test
    void unreadToolDataLeavesTheAnswerUndecided() throws IOException {
        ModelOnDisk net = ModelOnDisk.of(
                folder, NET.formatted("<toolspecific tool='Acme'><holdsAtMost>0</holdsAtMost><x>3</x></toolspecific>"));

        assertThat(net.answer(3, "raw").at("/undecided/0/name").asText()).isEqualTo("tool_data Acme");
        assertThat(net.answer(0, "raw", "--ignore-tool-data", "Acme").path("states"))
                .hasToString("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            live load                  | false
            live load.retry            | true
            live "load.retry"          | true
            load leads to "load.retry" | true
            load.retry leads to load   | false
            in leads to load           | false
            load leads to in           | true
            """)
    void aNetsTransitionIsNamedByItsWholeId(String formula, String holds) throws IOException {
        assertThat(ModelOnDisk.of(folder, NET.formatted("")).answer(0, formula).path("holds"))
                .hasToString(holds);
    }

    @Test
    void theIgnoredToolsOfAQueryAreAddedToThoseOfItsJob() {
        Sources job = Models.sources(Models.PUSHER).ignoringToolData(List.of("A"));

        assertThat(job.ignoringToolData(List.of("B")).withQuery("true").asked().ignoreToolData())
                .containsExactly("A", "B");
    }

    @Test
    void aNetsPlaceCalledDeadlockNeedsQuotes() throws IOException {
        ModelOnDisk net = ModelOnDisk.of(folder, NET.formatted(""));

        assertThat(net.query("not deadlock").expect(2).err()).contains("in double quotes");
        assertThat(net.answer(0, "not \"deadlock\"").path("states")).hasToString("2");
    }
}
