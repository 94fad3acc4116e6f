package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.StoredFile;
import org.reachline.model.task.JudgingRules;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

class PointerTest {
    private static final CheckpointId ID = new CheckpointId(3, 1);
    private static final StoredFile MANIFEST =
            new StoredFile(ID.manifest(), List.of(new Peer("a", "127.0.0.1", 7400, "m")));

    /** As earlier releases wrote it. */
    record NumberedPointer(int version, CheckpointId id, List<Peer> holders, long busyNanos) {}

    @Test
    void aCheckpointOfAnotherFormatOrOfOtherRulesOfJudgingIsNotResumed() {
        Pointer own = new Pointer(Pointer.format(), ID, MANIFEST, 9, 0, List.of(), List.of());
        int rules = JudgingRules.CURRENT.engines();
        String earlierRules = Pointer.format().replace("/" + rules, "/" + (rules - 1));
        List<byte[]> entries = List.of(
                Cbor.write(new NumberedPointer(5, ID, MANIFEST.holders(), 9)),
                Cbor.write(new Pointer(Pointer.format() + "0", ID, MANIFEST, 9, 0, List.of(), List.of())),
                Cbor.write(new Pointer(earlierRules, ID, MANIFEST, 9, 0, List.of(), List.of())),
                Cbor.write(own));
        assertThat(Pointer.readAll(entries)).containsExactly(own);
    }
}
