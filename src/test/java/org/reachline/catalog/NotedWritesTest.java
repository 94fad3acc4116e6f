package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.Birthmarks;
import org.reachline.catalog.disk.CatalogFolder;

/** The only member's disk goes back, on a machine that stays up. */
class NotedWritesTest {
    @TempDir
    Path root;

    private TestGroup group;

    @BeforeEach
    void putTheDiskBack() throws IOException {
        group = TestGroup.keepingMemory(root, 1);
        group.put("job", "early");
        group.stop("a");
        group.backUp("a");
        group.start("a");
        group.put("job", "late");
        group.stop("a");
        Files.move(group.folder("a"), group.folder("later"));
        group.restore("a");
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void itDeniesNothingAndServesOnceTheLaterDiskIsBack() throws IOException {
        group.start("a");
        group.assertStalls();
        group.stop("a");
        group.wipe("a");
        Files.move(group.folder("later"), group.folder("a"));
        group.start("a");

        assertThat(group.get("job")).isEqualTo("late");
    }

    @Test
    void theOperatorCanAcceptTheLossForGood() throws Exception {
        group.start("a");

        group.admin().recover(List.of(), false);
        group.stop("a");
        group.start("a");

        assertThat(group.get("job")).isEqualTo("early");
    }

    @Test
    void aDataFolderFromBeforeTheUpgradeWaitsToo() throws IOException {
        Files.delete(new CatalogFolder(group.folder("a")).marks().register());

        group.start("a");

        group.assertStalls();
    }

    @Test
    void aRestoreIntoAnEmptiedDataFolderNeedsNoFurtherWord() throws IOException {
        Birthmarks marks = new CatalogFolder(group.folder("a")).marks();
        Files.delete(marks.register());
        marks.ruleOutUpgrade();

        group.start("a");

        assertThat(group.get("job")).isEqualTo("early");
    }
}
