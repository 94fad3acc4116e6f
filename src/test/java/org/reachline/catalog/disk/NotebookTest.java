package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

class NotebookTest {
    private static final Peer MEMBER = MemoryNetwork.peer("a");

    @TempDir
    Path root;

    @Test
    void aRunOnABackupInAnotherFolderLeavesTheNoteAlone() throws IOException {
        begin(open("own")).update(note -> note.withTicket(7));

        begin(open("own", "drill")).update(note -> note.withTicket(8));

        assertThat(storedTickets("own")).contains(List.of(7L));
    }

    @Test
    void anInterruptedThreadStillLeavesItsNote() throws IOException {
        Notebook.Page page = begin(open("own"));

        Thread.currentThread().interrupt();
        page.update(note -> note.withTicket(7));

        assertThat(Thread.interrupted()).isTrue();
        assertThat(storedTickets("own")).contains(List.of(7L));
        assertThat(storedTickets("another cluster's")).isEmpty();
    }

    @Test
    @StdIo
    void aNoteThatCannotBeWrittenIsAbsentUntilItCan(StdErr log) throws IOException {
        Notebook.Page page = begin(open("own"));
        Path obstacle = Files.createDirectory(Path.of(Folders.list(folder()).getFirst() + ".new"));

        page.update(note -> note.withTicket(7));
        assertThat(storedTickets("own")).isEmpty();
        page.update(note -> note);
        assertThat(log.capturedString()).containsOnlyOnce("cannot note its run");

        Files.delete(obstacle);
        page.update(note -> note);
        assertThat(storedTickets("own")).contains(List.of(7L));
    }

    @Test
    void anEarlierRunChangesNothing() throws IOException {
        Notebook notebook = open("own");
        Notebook.Page earlier = begin(notebook);
        begin(notebook);

        earlier.update(note -> note.withTicket(7));

        assertThat(storedTickets("own")).contains(List.of());
    }

    @Test
    void aFolderThatOthersCanWriteIsNotBelieved() throws IOException {
        begin(open("own"));

        Files.setPosixFilePermissions(folder(), PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(storedTickets("own")).isEmpty();
    }

    @Test
    void nothingIsWrittenThroughALink() throws IOException {
        Path target = Folders.createPrivate(root.resolve("target"));
        Files.createSymbolicLink(folder(), target);

        begin(open("own"));

        assertThat(target).isEmptyDirectory();
    }

    @Test
    void onlyAFolderInMemoryIsUsed() throws IOException {
        assertThat(MemoryFolder.under(root).isPresent())
                .isEqualTo(Files.getFileStore(root).type().equals("tmpfs"));
    }

    @Test
    void theNotesOfPastClustersDoNotPileUp() throws IOException {
        for (int cluster = 0; cluster < MemoryFolder.MAX_FILES + 5; cluster++) {
            begin(open("cluster " + cluster));
        }

        assertThat(Folders.list(folder())).hasSize(MemoryFolder.MAX_FILES);
    }

    private Optional<List<Long>> storedTickets(String certificate) {
        Notebook notebook = open(certificate);
        notebook.load();
        return notebook.last().map(RunNote::tickets);
    }

    private Notebook open(String certificate) {
        return open(certificate, "live");
    }

    private Notebook open(String certificate, String data) {
        return new Notebook(Optional.of(new MemoryFolder(folder())), certificate, MEMBER, root.resolve(data));
    }

    private Path folder() {
        return root.resolve("memory");
    }

    private static Notebook.Page begin(Notebook notebook) throws IOException {
        return notebook.begin(new GroupId(1, 1), new Group(List.of(MEMBER)), 1, Position.NONE);
    }
}
