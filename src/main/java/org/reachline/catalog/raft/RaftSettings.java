package org.reachline.catalog.raft;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.GroupId;

/** Where Ratis's defaults do not suit the catalog. Its default of a sync before each acknowledgement stays. */
final class RaftSettings {
    static final int MESSAGE_BYTES = 2 * LogPart.MAX_BYTES;

    private static final SizeInBytes MEBIBYTE = SizeInBytes.valueOf(1 << 20);
    private static final int ENTRIES_KEPT_FOR_LAGGARDS = 16;
    private static final int SEGMENTS_PER_SNAPSHOT = 4;

    private RaftSettings() {}

    static RaftProperties of(Copy copy, GroupId group, MemberTuning tuning) {
        RaftProperties settings = new RaftProperties() {
            // Its only list of files is the log's folder. Ratis would split that path at commas, and expand it.
            @Override
            public List<File> getFiles(String name, List<File> absent) {
                return List.of(logFolder(copy, group));
            }
        };
        settings.set(RaftConfigKeys.Rpc.TYPE_KEY, TransportRpcType.class.getName());
        setTimes(settings, tuning.electionTimeout().toMillis());
        setLog(settings, tuning.snapshotAfterBytes());
        return settings;
    }

    /** Ratis takes a listing that fails for an empty folder, and then formats the log. This listing cannot fail. */
    private static File logFolder(Copy copy, GroupId group) {
        return new File(copy.log().toString()) {
            @Override
            public File[] listFiles() {
                return new File[] {copy.log(group).toFile()};
            }
        };
    }

    /** Ratis reads the least before the most, so these may rise at any moment. They may fall only while it does not go by them. */
    static void setFirstElectionTimeout(RaftProperties settings, Duration least) {
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, longest(least.toMillis()));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, millis(least.toMillis()));
    }

    private static TimeDuration longest(long electionMillis) {
        return millis(electionMillis * 7 / 4);
    }

    private static void setTimes(RaftProperties settings, long electionMillis) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(electionMillis));
        RaftServerConfigKeys.Rpc.setTimeoutMax(settings, longest(electionMillis));
        RaftServerConfigKeys.Rpc.setSleepTime(settings, millis(electionMillis / 10));
        // A follower that overslept by more than this skips its election, which a busy core must not cause forever.
        RaftServerConfigKeys.setSleepDeviationThreshold(settings, millis(electionMillis));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(3 * electionMillis));
        // By default a process that was paused for a minute closes its server.
        RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(365, TimeUnit.DAYS));
        RaftServerConfigKeys.setStagingTimeout(settings, TimeDuration.valueOf(20, TimeUnit.SECONDS));
        RaftServerConfigKeys.RetryCache.setExpiryTime(settings, TimeDuration.valueOf(5, TimeUnit.SECONDS));
    }

    private static void setLog(RaftProperties settings, long snapshotAfterBytes) {
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf(MESSAGE_BYTES));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(settings, MEBIBYTE);
        RaftServerConfigKeys.Log.setWriteBufferSize(settings, SizeInBytes.valueOf(2L * MESSAGE_BYTES));
        RaftServerConfigKeys.Log.setPreallocatedSize(settings, MEBIBYTE);
        RaftServerConfigKeys.Log.setSegmentSizeMax(
                settings, SizeInBytes.valueOf(snapshotAfterBytes / SEGMENTS_PER_SNAPSHOT));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(settings, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(settings, true);
        RaftServerConfigKeys.Log.setPurgeGap(settings, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(settings, ENTRIES_KEPT_FOR_LAGGARDS);
        // Logging the commit index would cost a second sync for each write.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(settings, false);
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(settings, false);
        // The log is sound when Ratis opens it. The other policy would cut it wherever a read fails.
        RaftServerConfigKeys.Log.setCorruptionPolicy(settings, RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION);
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
