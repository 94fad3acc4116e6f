package org.reachline.cluster.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.HistoryGaps;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.catalog.raft.Salvage;
import org.reachline.cluster.Token;
import org.reachline.cluster.leader.MemberClocks;
import org.reachline.cluster.leader.TokenRequestHandler;
import org.reachline.cluster.protocol.TokenService;
import org.reachline.testing.MemoryNetwork;

@Timeout(120)
class TokenLedgerTest {
    @TempDir
    Path root;

    @Test
    void aRevocationEndsAllEarlierTokensOfItsOwnerAndNoOthers() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            catalog.grant("ada", "first");
            catalog.grant("ada", "second");
            catalog.grant("bob", "bob's");
            catalog.wallMillis -= 60_000;
            assertThat(catalog.tokens.revoke("ada", "1").join()).isTrue();
            assertThat(catalog.tokens.revoke("nobody", "1").join()).isFalse();
            catalog.grant("ada", "later");

            for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
                assertThat(List.of("first", "second", "bob's", "later", "unknown"))
                        .filteredOn(catalog::admits)
                        .containsExactly("bob's", "later");
            }
        }
    }

    @Test
    void aMergeBringsRevocationsAndNoTokens() throws IOException {
        try (TestLedger revoking = TestLedger.form(root.resolve("revoking"), LedgerLimits.DEFAULT);
                TestLedger unaware = TestLedger.form(root.resolve("unaware"), LedgerLimits.DEFAULT)) {
            revoking.grant("ada", "common");
            unaware.grant("ada", "common");
            revoking.tokens.revoke("ada", "1").join();
            revoking.grant("ada", "after the revocation");
            unaware.grant("ada", "beside the revocation");
            unaware.wallMillis += 3_600_000;
            unaware.grant("ada", "under a clock that is ahead");
            unaware.grant("bob", "bob's");

            PagedTable withoutRevocation = unaware.asLeftover();
            unaware.merge(revoking.asLeftover());
            revoking.merge(withoutRevocation);
            revoking.takeOver();

            List<String> all = List.of(
                    "common", "after the revocation", "beside the revocation", "under a clock that is ahead", "bob's");
            assertThat(all).filteredOn(revoking::admits).containsExactly("after the revocation");
            assertThat(all).filteredOn(unaware::admits).containsExactly("bob's");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aTokenCountsOnlyInTheCatalogThatMadeItWhateverTheClocks(long skewMillis) throws IOException {
        try (TestLedger first = TestLedger.form(root.resolve("first"), LedgerLimits.DEFAULT);
                TestLedger second = TestLedger.form(root.resolve("second"), LedgerLimits.DEFAULT)) {
            first.wallMillis += skewMillis;
            second.grant("ada", "before the recovery");
            recover(first, first.wallMillis);
            first.grant("ada", "of the other catalog");
            recover(second, second.wallMillis);
            second.grant("bob", "made since");

            second.merge(first.asLeftover());

            assertThat(List.of("before the recovery", "of the other catalog", "made since"))
                    .filteredOn(second::admits)
                    .containsExactly("made since");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 0, 3_600_000})
    void aRevocationOfTheOtherCatalogEndsAllTokensOfItsNameOnceWhateverTheClocks(long skewMillis) throws IOException {
        try (TestLedger replaced = TestLedger.form(root.resolve("replaced"), LedgerLimits.DEFAULT);
                TestLedger recovered = TestLedger.form(root.resolve("recovered"), LedgerLimits.DEFAULT)) {
            grantAsAnEarlierRelease(recovered, "of an earlier release");
            replaced.wallMillis += skewMillis;
            replaced.tokens.revoke("ada", "1").join();
            recovered.merge(replaced.asLeftover());
            assertThat(recovered.admits("of an earlier release")).isFalse();

            recover(recovered, 5);
            recovered.grant("ada", "of another owner");
            recovered.grant("bob", "revoked in the other catalog");
            replaced.tokens.revoke("bob", "2").join();

            recovered.merge(replaced.asLeftover());
            assertThat(recovered.admits("revoked in the other catalog")).isFalse();
            recovered.grant("bob", "made after the merge");
            recovered.merge(replaced.asLeftover());

            for (int leader = 0; leader < 2; leader++, recovered.takeOver()) {
                assertThat(List.of("of another owner", "revoked in the other catalog", "made after the merge"))
                        .filteredOn(recovered::admits)
                        .containsExactly("of another owner", "made after the merge");
            }
        }
    }

    @Test
    void aTokenEndsAtItsExpiryUnderEveryLeaderAndOneOfAnEarlierReleaseAfterTheDefaultLifetime() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            grantAsAnEarlierRelease(catalog, "released");
            catalog.grant("ada", "new");
            catalog.wallMillis += Token.DEFAULT_LIFETIME.toMillis() - 1;
            catalog.takeOver();
            assertThat(List.of("released", "new")).allMatch(catalog::admits);

            catalog.wallMillis++;

            for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
                assertThat(List.of("released", "new")).noneMatch(catalog::admits);
            }
        }
    }

    private static void grantAsAnEarlierRelease(TestLedger catalog, String digest) {
        byte[] record = Records.write(Map.of("owner", "ada", "madeMillis", catalog.wallMillis, "follows", List.of()));
        catalog.lead.write(Map.of("tokens/grant/" + digest, record), Set.of()).join();
        catalog.takeOver();
    }

    private static void recover(TestLedger catalog, long serial) {
        catalog.lead
                .write(Map.of(HistoryGaps.PREFIX + new GroupId(serial, 7).asUuid(), new byte[1]), Set.of())
                .join();
    }

    @Test
    void aRevocationThatCannotBeReadEndsAllTokensOnce() throws IOException {
        PagedTable damaged = new PagedTable() {
            @Override
            public FingerprintPage fingerprintPage(String prefix, String after) {
                String key = TokenLedger.REVOCATION + "lost";
                return new FingerprintPage(new TreeMap<>(key.startsWith(prefix) ? Map.of(key, 1L) : Map.of()), true);
            }

            @Override
            public ValuePage valuePage(List<String> keys) {
                return new ValuePage(Map.of(), 0, "damaged");
            }
        };
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            catalog.grant("ada", "before");
            assertThat(catalog.merge(damaged)).isPresent();
            catalog.grant("ada", "after");
            catalog.merge(damaged);

            assertThat(List.of("before", "after")).filteredOn(catalog::admits).containsExactly("after");
        }
    }

    @Test
    void aRevocationBehindAHoleOfAMergedLogCounts() throws IOException {
        assertThat(admittedAfterMergingALogDamagedAt("grant/earlier")).isEmpty();
    }

    @Test
    void aRevocationInAHoleOfAMergedLogCounts() throws IOException {
        assertThat(admittedAfterMergingALogDamagedAt(TokenLedger.REVOCATION)).isEmpty();
    }

    @Test
    void aHoleInACopyOfTheCatalogsOwnPastEndsNoToken() throws IOException {
        assertThat(admittedAfterMergingALogDamagedAt(TokenLedger.REVOCATION, "earlier", "later"))
                .hasSize(1);
    }

    private List<String> admittedAfterMergingALogDamagedAt(String key, String... knownGrants) throws IOException {
        Path folder = root.resolve("revoking");
        try (TestLedger revoking = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            revoking.grant("ada", "revoked");
            revoking.grant("bob", "earlier");
            revoking.tokens.revoke("ada", "1").join();
            revoking.grant("bob", "later");
        }
        Copy copy = new CatalogFolder(folder).current().getFirst();
        int holes = 0;
        for (Path file : MoreFiles.fileTraverser().breadthFirst(copy.log())) {
            String content = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
            if (content.contains(key)) {
                Files.writeString(file, content.replace(key, "?".repeat(key.length())), ISO_8859_1);
                holes++;
            }
        }
        assertThat(holes).isOne();
        try (TestLedger unaware = TestLedger.form(root.resolve("unaware"), LedgerLimits.DEFAULT)) {
            unaware.grant("ada", "revoked");
            Stream.of(knownGrants).forEach(grant -> unaware.grant("bob", grant));
            unaware.merge(new LocalPagedTable(Salvage.of(
                            copy,
                            new CopyLabel(GroupId.NONE, Roster.first(new Group(List.of(MemoryNetwork.peer("a"))))))
                    .table()));
            return Stream.of("revoked").filter(unaware::admits).toList();
        }
    }

    @Test
    void aRevocationEndsEverySpellingOfItsNameAndItsRepetitionEndsNothing() throws IOException {
        List<String> spellings = List.of("Ren\u00e9e B", "Rene\u0301e B", "\ufeffRen\u00e9e\u00a0B ", "Renee B");
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            spellings.forEach(name -> catalog.grant(name, name));
            catalog.tokens.revoke(spellings.getFirst(), "1").join();
            catalog.grant(spellings.get(1), "later");
            catalog.takeOver();
            catalog.tokens.revoke(spellings.getFirst(), "1").join();

            assertThat(spellings).filteredOn(catalog::admits).containsExactly("Renee B");
            assertThat(catalog.admits("later")).isTrue();
        }
    }

    @Test
    void aLeaderThatNoMajorityFollowsAdmitsNoToken() throws IOException {
        TokenService deposed;
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            MemberClocks clocks = new MemberClocks(catalog.self, () -> List.of(catalog.self), catalog);
            deposed = new TokenRequestHandler(catalog.tokens, catalog.lead, clocks, Runnable::run);
            deposed.addToken("ada", "digest", Token.DEFAULT_LIFETIME).join();
            assertThat(deposed.admitsToken("digest").join()).isTrue();
        }

        assertThatThrownBy(deposed.admitsToken("digest")::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void anEarlierReleasesRevocationOfAnotherSpellingEndsOnlyEarlierTokens() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            grantAsAnEarlierRelease(catalog, "before");
            byte[] record = Records.write(Map.of("owner", "ada ", "madeMillis", catalog.wallMillis + 1));
            catalog.wallMillis += 2;
            grantAsAnEarlierRelease(catalog, "after");
            catalog.lead
                    .write(Map.of(TokenLedger.REVOCATION + "old", record), Set.of())
                    .join();
            catalog.takeOver();

            assertThat(List.of("before", "after")).filteredOn(catalog::admits).containsExactly("after");
        }
    }
}
