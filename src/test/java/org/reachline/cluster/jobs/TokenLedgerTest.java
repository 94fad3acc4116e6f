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
import org.reachline.catalog.HistoryGaps;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.catalog.raft.Salvage;
import org.reachline.cluster.leader.TokenRequestHandler;
import org.reachline.cluster.protocol.TokenService;
import org.reachline.testing.KnownIssue;

@Timeout(120)
class TokenLedgerTest {
    @TempDir
    Path root;

    @Test
    void aRevocationEndsAllEarlierTokensOfItsOwnerAndNoOthers() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            catalog.tokens.add("ada", "first").join();
            catalog.tokens.add("ada", "second").join();
            catalog.tokens.add("bob", "bob's").join();
            catalog.wallMillis -= 60_000;
            assertThat(catalog.tokens.revoke("ada", "1").join()).isTrue();
            assertThat(catalog.tokens.revoke("nobody", "1").join()).isFalse();
            catalog.tokens.add("ada", "later").join();

            for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
                assertThat(List.of("first", "second", "bob's", "later", "unknown"))
                        .filteredOn(catalog.tokens::admits)
                        .containsExactly("bob's", "later");
            }
        }
    }

    @Test
    void aMergeBringsRevocationsAndNoTokens() throws IOException {
        try (TestLedger revoking = TestLedger.form(root.resolve("revoking"), LedgerLimits.DEFAULT);
                TestLedger unaware = TestLedger.form(root.resolve("unaware"), LedgerLimits.DEFAULT)) {
            revoking.tokens.add("ada", "common").join();
            unaware.tokens.add("ada", "common").join();
            revoking.tokens.revoke("ada", "1").join();
            revoking.tokens.add("ada", "after the revocation").join();
            unaware.tokens.add("ada", "beside the revocation").join();
            unaware.wallMillis += 1_000;
            unaware.tokens.add("ada", "made again later").join();
            unaware.tokens.add("bob", "bob's").join();

            PagedTable withoutRevocation = unaware.asLeftover();
            unaware.merge(revoking.asLeftover());
            revoking.merge(withoutRevocation);
            revoking.takeOver();

            List<String> all =
                    List.of("common", "after the revocation", "beside the revocation", "made again later", "bob's");
            assertThat(all).filteredOn(revoking.tokens::admits).containsExactly("after the revocation");
            assertThat(all).filteredOn(unaware.tokens::admits).containsExactly("made again later", "bob's");
        }
    }

    @Test
    void theRecoveryOfAMergedCopyEndsAllTokensOnceHoweverItIsPassedOn() throws IOException {
        try (TestLedger recovered = TestLedger.form(root.resolve("recovered"), LedgerLimits.DEFAULT);
                TestLedger unaware = TestLedger.form(root.resolve("unaware"), LedgerLimits.DEFAULT);
                TestLedger third = TestLedger.form(root.resolve("third"), LedgerLimits.DEFAULT)) {
            unaware.wallMillis += 3_600_000;
            unaware.tokens.add("ada", "before").join();
            third.tokens.add("ada", "before").join();
            recover(recovered, 5);
            recovered.tokens.add("ada", "after").join();

            assertThat(unaware.merge(recovered.asLeftover())).isEmpty();
            unaware.tokens.add("ada", "after").join();
            unaware.merge(recovered.asLeftover());
            third.merge(unaware.asLeftover());
            third.tokens.add("ada", "after").join();
            recovered.merge(third.asLeftover());

            for (TestLedger each : List.of(recovered, unaware, third)) {
                assertThat(List.of("before", "after"))
                        .filteredOn(each.tokens::admits)
                        .containsExactly("after");
            }
        }
    }

    @Test
    void aRecoveryBeforeTheCatalogsOwnEndsNoToken() throws IOException {
        try (TestLedger earlier = TestLedger.form(root.resolve("earlier"), LedgerLimits.DEFAULT);
                TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            recover(earlier, 5);
            recover(catalog, 6);
            catalog.tokens.add("ada", "after").join();

            catalog.merge(earlier.asLeftover());

            assertThat(catalog.tokens.admits("after")).isTrue();
        }
    }

    @Test
    @KnownIssue(
            because = "only clocks order two recoveries that never saw each other",
            failsWith = "the token that the second recovery ended")
    void theLaterOfTwoRecoveriesCountsWhateverTheClocks() throws IOException {
        try (TestLedger fast = TestLedger.form(root.resolve("fast"), LedgerLimits.DEFAULT);
                TestLedger second = TestLedger.form(root.resolve("second"), LedgerLimits.DEFAULT)) {
            recover(fast, second.wallMillis + 3_600_000);
            fast.tokens.add("ada", "between").join();
            recover(second, second.wallMillis);

            fast.merge(second.asLeftover());

            assertThat(fast.tokens.admits("between"))
                    .as("the token that the second recovery ended")
                    .isFalse();
        }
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
            catalog.tokens.add("ada", "before").join();
            assertThat(catalog.merge(damaged)).isPresent();
            catalog.tokens.add("ada", "after").join();
            catalog.merge(damaged);

            assertThat(List.of("before", "after"))
                    .filteredOn(catalog.tokens::admits)
                    .containsExactly("after");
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
            revoking.tokens.add("ada", "revoked").join();
            revoking.tokens.add("bob", "earlier").join();
            revoking.tokens.revoke("ada", "1").join();
            revoking.tokens.add("bob", "later").join();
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
            unaware.tokens.add("ada", "revoked").join();
            Stream.of(knownGrants)
                    .forEach(grant -> unaware.tokens.add("bob", grant).join());
            unaware.merge(new LocalPagedTable(Salvage.of(copy, GroupId.NONE).table()));
            return Stream.of("revoked").filter(unaware.tokens::admits).toList();
        }
    }

    @Test
    void aRevocationEndsEverySpellingOfItsNameAndItsRepetitionEndsNothing() throws IOException {
        List<String> spellings = List.of("Ren\u00e9e B", "Rene\u0301e B", "\ufeffRen\u00e9e\u00a0B ", "Renee B");
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            spellings.forEach(name -> catalog.tokens.add(name, name).join());
            catalog.tokens.revoke(spellings.getFirst(), "1").join();
            catalog.tokens.add(spellings.get(1), "later").join();
            catalog.takeOver();
            catalog.tokens.revoke(spellings.getFirst(), "1").join();

            assertThat(spellings).filteredOn(catalog.tokens::admits).containsExactly("Renee B");
            assertThat(catalog.tokens.admits("later")).isTrue();
        }
    }

    @Test
    void aLeaderThatNoMajorityFollowsAdmitsNoToken() throws IOException {
        TokenService deposed;
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            deposed = new TokenRequestHandler(catalog.tokens, catalog.lead, Runnable::run);
            deposed.addToken("ada", "digest").join();
            assertThat(deposed.admitsToken("digest").join()).isTrue();
        }

        assertThatThrownBy(deposed.admitsToken("digest")::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void anEarlierReleasesRevocationOfAnotherSpellingEndsOnlyEarlierTokens() throws IOException {
        try (TestLedger catalog = TestLedger.form(root.resolve("catalog"), LedgerLimits.DEFAULT)) {
            catalog.tokens.add("ada", "before").join();
            byte[] record = Records.write(Map.of("owner", "ada ", "madeMillis", catalog.wallMillis + 1));
            catalog.wallMillis += 2;
            catalog.tokens.add("ada", "after").join();
            catalog.tokens
                    .addRevocations(Map.of(TokenLedger.REVOCATION + "old", record))
                    .join();

            assertThat(List.of("before", "after"))
                    .filteredOn(catalog.tokens::admits)
                    .containsExactly("after");
        }
    }
}
