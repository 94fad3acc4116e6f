package org.reachline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.RecordShapes;

/**
 * Ties what each format holds to its version. If a digest differs, raise that version, unless it has been raised since the last release.
 * Then write the new version and digest here.
 */
final class FormatVersionsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            cluster.protocol.Protocols.MESSAGES | 2 d3aeb03b33a2 | cluster.protocol.Packet cluster.protocol.SessionMessage cluster.protocol.TaskEnding \
                cluster.protocol.JobOutline cluster.protocol.PackedSources$Contents cluster.node.ClientRequest cluster.node.Response \
                cluster.export.StretchRequest$Relayed check.Answer check.Result decide.Decisions decide.Question model.language.ParsedModel \
                explore.message.Envelope explore.message.Inventory explore.message.Sweep explore.node.CopiedFiles$Request \
                platform.store.StoreRequest
            cluster.protocol.Protocols.RESULTS | 2 5c3acb6a47d8 | check.Result cluster.ClusterStatus cluster.JobPage cluster.protocol.JobUpdates \
                cluster.protocol.PackedSources$Contents cluster.web.BulkMessages$Job cluster.web.BulkMessages$Receipt \
                cluster.web.BulkMessages$Watch states.part.GraphManifest
            platform.transport.Handshake.VERSION | 8 be2178ded14a | catalog.protocol.CatalogRequest catalog.protocol.MemberStanding \
                catalog.protocol.CatalogRequest$Read$Reply catalog.leftover.LeftoverCall
            cluster.jobs.Records.VERSION | 8 371d0b86e8d2 | cluster.jobs.StoredJob cluster.jobs.EndRecord cluster.protocol.JobOutline check.Result \
                cluster.protocol.PackedSources$Contents cluster.jobs.TokenLedger$Grant cluster.jobs.TokenLedger$Revocation \
                cluster.jobs.RetentionLedger$Stored cluster.jobs.NodeLedger$Nodes cluster.jobs.CheckpointLedger$Log cluster.jobs.JobNotes$Note
            cluster.jobs.JobNotes.VERDICTS_VERSION | verdicts 1.9.4 03beb83ee982 | check.VerdictLog$News model.task.VerdictsSoFar
            catalog.disk.Copy.LABEL_VERSION | 5 06f7dbd0c900 | catalog.disk.CopyLabel
            catalog.disk.CatalogFolder.ROSTER_VERSION | 2 e2c70d99e902 | catalog.protocol.Roster
            explore.coordinator.Pointer.VERSION | 3 d50d06c1d97a | explore.coordinator.Pointer explore.coordinator.Manifest explore.forward.SetEncoding \
                explore.shard.BitCensus explore.untimed.BitSelection$Content
            platform.store.EntryFormat.VERSION | 3 865f00970dd8 | model.task.Outcome check.plan.KeptGraph check.plan.StoredLemmas$Value \
                check.plan.StoredVerdicts$Entries check.plan.TaskHistory$Entries states.part.GraphManifest \
                check.plan.SavedCounts$Numbered check.plan.NarrowerClusters$Listing check.plan.SharedCount$Counted
            """)
    void theRecordsOfAFormatAreThoseOfItsVersion(String constant, String pinned, String roots)
            throws ReflectiveOperationException {
        List<Class<?>> types = new ArrayList<>();
        for (String root : Splitter.on(' ').omitEmptyStrings().split(roots)) {
            types.add(Class.forName("org.reachline." + root));
        }
        Hasher shapes = Hashing.sha256().newHasher();
        RecordShapes.of(types).forEach(line -> shapes.putString(line + "\n", UTF_8));

        assertThat(pin(constant, shapes)).isEqualTo(pinned);
    }

    @Test
    void theBytesOfCanonicalTasksAreThoseOfTheirVersion() throws ReflectiveOperationException {
        Hasher bytes = Hashing.sha256().newHasher();
        for (String model : List.of(Models.PUSHER, Models.PALLET_LOOP)) {
            bytes.putBytes(CanonicalTask.of(Task.of(Models.parse(model))).bytes());
        }

        assertThat(pin("model.canonical.TaskWriter.FORMAT_VERSION", bytes)).isEqualTo("6 94c108f78d80");
    }

    private static String pin(String constant, Hasher content) throws ReflectiveOperationException {
        int dot = constant.lastIndexOf('.');
        Field version = Class.forName("org.reachline." + constant.substring(0, dot))
                .getDeclaredField(constant.substring(dot + 1));
        version.setAccessible(true);
        return version.get(null) + " " + content.hash().toString().substring(0, 12);
    }
}
