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
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.testing.MemoryNetwork;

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
        assertThat(HistoryGaps.of(TestGroup.await(group.member("a")::lead)))
                .as("the gaps that end all tokens")
                .isNotEmpty();
    }

    @Test
    void aDataFolderFromBeforeTheUpgradeWaitsToo() throws IOException {
        Files.delete(new CatalogFolder(group.folder("a")).marks().register());

        group.start("a");

        group.assertStalls();
    }

    @Test
    void aDamagedRegisterIsNoSignOfARestore() throws IOException {
        Files.write(new CatalogFolder(group.folder("a")).marks().register(), new byte[0]);

        group.start("a");

        group.assertStalls();
    }

    @Test
    void norIsADataFolderThatWasFilledBeforeTheLastRun() throws IOException {
        Birthmarks marks = new CatalogFolder(group.folder("a")).marks();
        Files.delete(marks.register());
        Files.setLastModifiedTime(root, Files.getLastModifiedTime(group.folder("a-backup")));
        marks.ruleOutUpgrade();

        group.start("a");

        group.assertStalls();
    }

    @Test
    void aSecondUpgradeGoesOnFromWhatTheEarlierReleaseHasWrittenSince() throws IOException {
        // That release knows neither the note nor the register, and founds no later group.
        Notebook notebook =
                new Notebook(TestGroup.memoryOf(root, "a"), "certificate", MemoryNetwork.peer("a"), group.folder("a"));
        notebook.load();
        RunNote first = notebook.last().orElseThrow();
        notebook.erase();
        group.restoreAsImage("a");
        group.start("a");
        group.put("job", "after going back");
        group.stop("a");
        Files.delete(new CatalogFolder(group.folder("a")).marks().register());
        Files.delete(CopyFiles.named(group, "a", "birthmark-"));
        GroupId later = new GroupId(System.currentTimeMillis(), 1);
        RunNote.Write write = new RunNote.Write(
                later, first.committed().position(), first.committed().latestMillis());
        notebook.begin(later, first.members(), first.term(), first.log())
                .update(_ -> new RunNote(later, first.members(), first.term(), first.log(), List.of(), write, 0));

        group.start("a");

        assertThat(group.get("job")).isEqualTo("after going back");
    }

    @Test
    void theOperatorCanStartEmptyAtTheFirstTry() throws Exception {
        group.wipe("a");
        group.start("a");

        group.admin().recover(List.of(), true);

        assertThat(group.get("job")).isEqualTo("absent");
    }

    @Test
    void aRestoreIntoAnEmptiedDataFolderServesAfterOneRecovery() throws Exception {
        Birthmarks marks = new CatalogFolder(group.folder("a")).marks();
        Files.delete(marks.register());
        marks.ruleOutUpgrade();

        group.start("a");
        group.recoverFromTheseDisks(group.peers());

        assertThat(group.get("job")).isEqualTo("early");
    }
}
