package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/** The folder of a member's copy of one group's catalog. The copy exists once its label does, and stays if that is lost. */
public record Copy(Path folder) {
    /**
     * {@link EarlierLabels} reads the first two. Versions 3 and 4 lack the {@link org.reachline.catalog.protocol.Lineage}.
     */
    private static final int LABEL_VERSION = 5;

    static final String SPARE = "spare-snapshot";

    private static final Pattern DATA_FILE = Pattern.compile("\\d{19}|.*\\.values|log_.*");

    public Snapshots snapshots() {
        return new Snapshots(folder.resolve("snapshots"));
    }

    public SpareSnapshot spareSnapshot() {
        return new SpareSnapshot(folder.resolve(SPARE), snapshots());
    }

    /** Returns the folder for a snapshot that is still arriving. */
    public Path arriving() {
        return folder.resolve("arriving");
    }

    /**
     * Deletes what is left of snapshots that never arrived whole, and of those that one has replaced. If the old
     * snapshot was moved away and the new one did not take its place, the old one comes back.
     */
    public void clearArrivals() throws IOException {
        Folders.deleteIfExists(arriving());
        for (Path entry : MoreFiles.listFiles(folder)) {
            if (entry.getFileName().toString().startsWith("snapshots.tmp")) {
                if (snapshots().latestIndex().isPresent()) {
                    DurableFiles.sync(folder);
                    Folders.deleteIfExists(entry);
                } else {
                    if (Folders.exists(snapshots().folder())) {
                        Files.move(
                                snapshots().folder(),
                                Files.createDirectories(damagedLog()).resolve(entry.getFileName()));
                    }
                    Files.move(entry, snapshots().folder(), StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
    }

    /** Brings back as much of a missing or damaged snapshot as this folder has elsewhere. */
    public void mend() throws IOException {
        clearArrivals();
        spareSnapshot().mend(damagedLog());
    }

    /** Returns the space that is left on this copy's disk. */
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    /** Returns the folder of Ratis's own files. */
    public Path log() {
        return folder.resolve("log");
    }

    /** Returns the folder for files that were found damaged. */
    public Path damagedLog() {
        return folder.resolve("damaged-log");
    }

    public Watermark readWatermark() throws IOException {
        return new Watermark(this);
    }

    /** Returns the folder of Ratis's files for a group. */
    public Path log(GroupId group) {
        return log().resolve(group.asUuid().toString());
    }

    /** Returns the folder with the files of the log, which a copy that has never run does not have. */
    public Path logFiles() throws IOException {
        return logOfGroup().orElse(log()).resolve("current");
    }

    /** Tells the group by the name of the log's folder, in case the label is lost. */
    public GroupId groupOfLog() throws IOException {
        return logOfGroup().map(Copy::groupOf).orElse(GroupId.NONE);
    }

    /**
     * Tells whether this has the logs of two groups. One copy was then written over another, and nothing shows whose the
     * snapshot and the mark are.
     */
    public boolean isMixed() throws IOException {
        return logsOfGroups().count() > 1;
    }

    /** The listing fills in what an earlier release has not stored. */
    public CopyLabel readLabel(Listing listing) throws IOException {
        return ChecksummedFile.read(labelFile(), LABEL_VERSION, (version, body) -> switch (version) {
            case 1 ->
                EarlierLabels.ofVersion1(body.readAllBytes(), readWatermark().position(), listing);
            case 2 -> EarlierLabels.ofVersion2(body.readAllBytes());
            default -> Cbor.read(body.readAllBytes(), CopyLabel.class);
        });
    }

    public void writeLabel(CopyLabel label) throws IOException {
        ChecksummedFile.write(labelFile(), LABEL_VERSION, body -> body.write(Cbor.write(label)));
    }

    /** Throws {@link DamageException} if the label is missing or has changed. */
    public void verifyLabel() throws IOException {
        ChecksummedFile.verify(labelFile());
    }

    /** Tells whether any file of a snapshot or a log is left, be it of use or not. */
    public boolean holdsData() throws IOException {
        try (Stream<Path> files = Files.find(folder, Integer.MAX_VALUE, (_, kind) -> !kind.isDirectory())) {
            return files.anyMatch(file -> !file.startsWith(arriving())
                    && DATA_FILE.matcher(file.getFileName().toString()).matches());
        } catch (NoSuchFileException _) {
            return false;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    boolean exists() throws IOException {
        return Folders.exists(labelFile())
                || Folders.exists(log())
                || Folders.exists(snapshots().folder())
                || holdsData();
    }

    private Optional<Path> logOfGroup() throws IOException {
        return logsOfGroups().max(Comparator.comparingLong(log -> groupOf(log).serial()));
    }

    private Stream<Path> logsOfGroups() throws IOException {
        return Folders.list(log()).stream()
                .filter(path ->
                        path.getFileName().toString().matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}"));
    }

    private static GroupId groupOf(Path log) {
        UUID name = UUID.fromString(log.getFileName().toString());
        return name.getMostSignificantBits() == 0
                ? EarlierLabels.groupOf(name.getLeastSignificantBits())
                : new GroupId(name.getLeastSignificantBits(), name.getMostSignificantBits());
    }

    Path labelFile() {
        return folder.resolve("group");
    }
}
