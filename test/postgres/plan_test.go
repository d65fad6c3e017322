package postgres_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/client/postgres"
)

// shopsPlan adds a cursor at the beginning, unless the shop has a plan.
func (p *paper) shopsPlan() string {
	if p.plan == "" {
		p.plan = must(p.open(shop).AddCursor(p.ctx, "shop", client.Cursor{}))
	}
	return p.plan
}

// receiving is the setting that has a twin credit the shop's deposits.
func (p *paper) receiving() string { return "PLAN=" + p.shopsPlan() }

// present is the place after every deposit so far.
func (p *paper) present() client.Cursor { return must(p.client.Account(p.ctx, dev(shop))).Next() }

// deposit seals a block for each letter.
func (p *paper) deposit(memos string) {
	for _, memo := range memos {
		_, nonce := p.Account(dev(payer))
		p.Seal(p.sign(nonce, string(memo)))
	}
}

// creditUpTo runs a twin until the credits are these.
func (p *paper) creditUpTo(language, memos string, env ...string) {
	p.Helper()
	w := p.startTwin(language, append(env, "KEYLESS=1", p.receiving())...)
	defer w.kill()
	p.credited(memos)
}

// edited is a plan with one field changed, as a person would change it.
func edited(plan, field string, edit func(old any) any) string {
	var fields map[string]any
	must(0, json.Unmarshal([]byte(plan), &fields))
	fields[field] = edit(fields[field])
	return string(must(json.MarshalIndent(fields, "", "  ")))
}

func withSkip(plan string, skip any) string {
	return edited(plan, "skips", func(skips any) any { return append(skips.([]any), skip) })
}

func between(from, to client.Cursor) any { return map[string]any{"from": from, "to": to} }

// skip makes deposits, and has the plan skip them.
func (p *paper) skip(memos string) {
	from := p.present()
	p.deposit(memos)
	p.plan = withSkip(p.shopsPlan(), between(from, p.present()))
}

// jsonAfter waits for some words, and returns the JSON that follows them.
func (w *twin) jsonAfter(words string) json.RawMessage {
	var value json.RawMessage
	require.Eventually(w.paper, func() bool {
		_, rest, _ := strings.Cut(w.log(), words)
		return json.NewDecoder(strings.NewReader(rest)).Decode(&value) == nil
	}, patience, tick, "it never said %q", words)
	return value
}

// printedPlan is what a replica of an earlier release's program is told, once it is built anew.
func (p *paper) printedPlan(language, name string) string {
	w := p.startTwin(language, "KEYLESS=1", "PLAN="+name)
	defer w.kill()
	return string(w.jsonAfter("keep it in the service's configuration: "))
}

// receiveNothing runs Receive until it fails, or credits anything.
func (p *paper) receiveNothing(a *postgres.Account, plan string) error {
	return a.Receive(p.ctx, plan, client.Confirmed, func(context.Context, pgx.Tx, *client.Receipt) error {
		return errors.New("a deposit was credited")
	})
}

// runAdvice runs the statement at the end of an error.
func (p *paper) runAdvice(text, function string) {
	p.Helper()
	require.Contains(p, text, function)
	p.exec(regexp.MustCompile(`SELECT ` + function + `\(E?'[^']*'\)`).FindString(text))
}

// backUpByStandby returns a function that promotes a standby which has nothing later, though it was synchronous.
func (p *paper) backUpByStandby() (restore func()) {
	pair := newPair(p)
	pair.standby.await("SELECT pg_last_wal_replay_lsn() >= '" + must(p.text("pg_current_wal_flush_lsn()")) + "'")
	p.nameStandby("")
	pair.cutStandbyOff()
	return pair.failOver
}

func TestAfterAnyRestoreEachDepositIsCreditedOnceAndNoSkippedOne(t *testing.T) {
	t.Parallel()
	for name, backUp := range map[string]func(*paper) func(){
		"dump": (*paper).backUpByDump, "rows": (*paper).backUpCredits, "files": (*paper).backUpFiles,
		"template": (*paper).backUpByTemplate, "standby": (*paper).backUpByStandby,
	} {
		t.Run(name, func(t *testing.T) {
			inBothLanguages(t, func(p *paper, language string) {
				p.deposit("a")
				p.creditUpTo(language, "a")
				restore := backUp(p)
				p.deposit("b")
				p.skip("xy")
				p.deposit("c")
				p.creditUpTo(language, "abc")
				p.skip("z")
				restore()
				p.deposit("d")
				p.creditUpTo(language, "abcd")
			})
		})
	}
}

func TestASkipMayBeginAndEndInsideABlock(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		height := p.Seal(p.sign(0, "a"), p.sign(1, "y"), p.sign(2, "z"), p.sign(3, "b"))
		p.plan = withSkip(p.shopsPlan(), between(client.Cursor{Height: height, Index: 1}, client.Cursor{Height: height, Index: 3}))
		p.creditUpTo(language, "ab")
	})
}

func TestNothingIsCreditedWithoutAPlan(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.deposit("a")
		p.startTwin(language, "KEYLESS=1", "PLAN=shop").refusesToCredit("For a new cursor, call AddCursor once", "0")
		require.Equal(p, "0", must(p.text("SELECT count(*) FROM quillway_cursors")))
		require.Equal(p, p.shopsPlan(), p.printedPlan(language, "shop"))
		require.Equal(p, "0", must(p.text("SELECT count(*) FROM credits")))
		_, err := p.open(shop).AddCursor(p.ctx, "shop", p.present())
		require.ErrorContains(p, err, "add a cursor once")
	})
}

func TestAMissingCursorIsMadeAnewOnlyByAPerson(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		restore := p.backUpByDump()
		p.deposit("y")
		p.plan = must(p.open(shop).AddCursor(p.ctx, "shop", p.present()))
		p.deposit("a")
		p.skip("z")
		restore()
		p.deposit("b")
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		w.refusesToCredit("}')", "0")
		require.Equal(p, "0", must(p.text("SELECT count(*) FROM quillway_cursors")))
		p.runAdvice(w.log(), "quillway_add_cursor")
		p.credited("ab")
	})
}

func TestNothingIsCreditedWhileADumpIsHalfLoaded(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.deposit("a")
		p.creditUpTo(language, "a")
		tables, cursors := p.dump("--section=pre-data"), p.dump("--data-only", "--table=quillway_*")
		credits, indexes := p.dump("--data-only", "--table=credits*"), p.dump("--section=post-data")
		a := p.open(shop)
		p.exec("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		p.load(tables)
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.deposit("b")
		for _, part := range [][]byte{cursors, credits} {
			require.ErrorContains(p, p.receiveNothing(a, p.plan), "a dump is being loaded")
			_, err := a.AddCursor(p.ctx, "shop", client.Cursor{})
			require.ErrorContains(p, err, "a dump is being loaded")
			p.load(part)
		}
		require.Eventually(p, func() bool { return w.log() != "" }, patience, tick)
		require.Equal(p, "1", must(p.text("SELECT count(*) FROM credits")))
		p.load(indexes)
		p.credited("ab")
	})
}

func TestAReplicaWhosePlanLacksASkipCreditsNothing(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		p.deposit("a")
		outdated := p.startTwin(language, "KEYLESS=1", p.receiving())
		p.credited("a")
		from, restore := p.present(), p.backUpCredits()
		p.plan = withSkip(p.plan, between(from, client.Cursor{Height: from.Height + 1}))
		_, stop := p.receive(creditMemo)
		p.await("SELECT jsonb_array_length(plan->'skips') = 1 FROM quillway_cursors")
		stop()
		p.deposit("zb")
		outdated.refusesToCredit("plan lacks the skip", "1")
		p.plan = string(outdated.jsonAfter("the newest plan, which is "))

		p.Log("It stays refused, though a restore has the table forget the skip.")
		restore()
		refusals := func() int { return strings.Count(outdated.log(), "plan lacks the skip") }
		before := refusals()
		require.Eventually(p, func() bool { return refusals() > before+2 || must(p.text("SELECT count(*) FROM credits")) != "1" }, patience, tick)
		p.creditUpTo(language, "ab")
	})
}

func TestAChangeOfPlanThatCouldLoseACreditNeedsAPerson(t *testing.T) {
	p := onPaper(t)
	p.deposit("z")
	start := p.present()
	p.plan = must(p.open(shop).AddCursor(p.ctx, "shop", start))
	p.deposit("a")
	p.creditUpTo("Go", "a")
	credited := between(start, p.present())
	p.deposit("b")
	a, sound := p.open(shop), p.plan
	for _, start := range []client.Cursor{{}, p.present()} {
		require.ErrorContains(t, p.receiveNothing(a, edited(sound, "start", func(any) any { return start })), "start is not the cursor's")
	}
	require.ErrorContains(t, p.receiveNothing(a, withSkip(sound, credited)), "may hold deposits that are credited")

	t.Log("A skip that was mistyped has passed over nothing for good.")
	p.plan = withSkip(sound, between(client.Cursor{Height: start.Height + 1}, client.Cursor{Height: 9000, Known: true}))
	_, stop := p.receive(creditMemo)
	p.await("SELECT jsonb_array_length(plan->'skips') = 1 FROM quillway_cursors")
	stop()
	p.plan = sound
	p.runAdvice(p.receiveNothing(a, sound).Error(), "quillway_replace_plan")
	p.creditUpTo("Go", "ab")
}

func TestNoPartOfAPlanIsDropped(t *testing.T) {
	p := onPaper(t)
	p.deposit("a")
	a, plan := p.open(shop), p.shopsPlan()
	skips := func(list string) string { return strings.Replace(plan, `"skips": []`, `"skips": `+list, 1) }
	to := func(place string) string { return skips(`[{"from": {"height": 3}, "to": ` + place + `}]`) }
	other := func(any) any { return strings.Repeat("ab", 32) }
	for bad, reason := range map[string]string{
		"":                 "needs a plan",
		plan[:len(plan)-1]: "not JSON",
		plan + plan:        "not JSON",
		strings.Replace(plan, "skips", "skip", 1):     `field "skip"`,
		strings.Replace(plan, `"shop"`, "“shop”", 1):  "not ASCII",
		strings.Join(strings.Split(plan, ""), "\x00"): "UTF-16",
		skips(`[{}], "skips": []`):                    `repeated field "skips"`,
		skips(`{}`):                                   "must be a list",
		skips(`[{"from": {"height": 1}}]`):            `lacks the field "to"`,
		to(`5`):                                       "must be an object",
		to(`{"height": 3}`):                           "holds no transfer",
		to(`{"height": 5, "idx": 2}`):                 `field "idx"`,
		to(`{"height": -5}`):                          "whole number",
		to(`{"height": 5.5}`):                         "whole number",
		to(`{"height": 5, "index": 4294967296}`):      "whole number",
		to(`{"height": 5, "balance": "7"}`):           "both a balance and a nonce",
		to(`{"height": 5, "chain_id": "ab"}`):         "another network",
		edited(plan, "chain_id", other):               "another network",
		edited(plan, "account", other):                "another account",
		edited(plan, "name", other):                   "is missing",
	} {
		require.ErrorContains(t, p.receiveNothing(a, bad), reason, bad)
	}
	p.plan = "\ufeff" + strings.ReplaceAll(edited(plan, "name", func(name any) any { return name }), "\n", "\r\n") + "\r\n"
	p.creditUpTo("Go", "a")
}

// lacking is the setting that gives a twin only a gateway which has lost a block. The last deposit before that is at lastKept.
func (p *paper) lacking(lastKept, height uint64) string {
	problem := api.NewProblem(api.CodeUnavailable, "it has a hole")
	problem.Hole = &api.Hole{FirstHeight: height, LastHeight: height, Lost: true}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		from, _ := strconv.ParseUint(query.Get("from_height"), 10, 64)
		switch {
		case !strings.HasSuffix(request.URL.Path, "/receipts") || from > height:
			p.ServeHTTP(w, request)
		case from == height || from == height-1 && query.Get("from_index") != "0":
			clienttest.Reply(w, problem)
		default: // each earlier block has at most one deposit
			query.Set("limit", "1")
			if from > lastKept || from == lastKept && query.Get("from_index") != "0" {
				query.Set("limit", "0")
			}
			request.URL.RawQuery = query.Encode()
			p.ServeHTTP(w, request)
		}
	}))
	p.Cleanup(gateway.Close)
	return "GATEWAYS=" + gateway.URL
}

func TestAHoleThatThePlanAcceptsStopsNoRestoredCursor(t *testing.T) {
	t.Parallel()
	for name, accept := range map[string]func(p *paper, stopped *twin, hole uint64, after client.Cursor) any{
		"gap": func(_ *paper, stopped *twin, _ uint64, _ client.Cursor) any {
			return stopped.jsonAfter("add this to the plan's skips: ")
		},
		"skip": func(_ *paper, _ *twin, hole uint64, after client.Cursor) any {
			return between(client.Cursor{Height: hole}, after)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBothLanguages(t, func(p *paper, language string) {
				p.shopsPlan()
				restore := p.backUpCredits()
				p.deposit("a")
				lastKept := p.Seal(p.sign(1, "b"))
				p.creditUpTo(language, "ab")
				p.Seal() // as the network does by itself if a twin is slow to start
				hole := p.Seal(p.sign(2, "z"))
				after, gateway := p.present(), p.lacking(lastKept, hole)
				p.deposit("c")
				w := p.startTwin(language, "KEYLESS=1", p.receiving(), gateway)
				w.refusesToCredit("To accept the gap", "2")
				p.plan = withSkip(p.plan, accept(p, w, hole, after))
				w.kill()
				p.creditUpTo(language, "abc", gateway)
				restore()
				p.deposit("d")
				p.creditUpTo(language, "abcd", gateway)
			})
		})
	}
}

// A veteran fills the tables of version 4 through that version's own functions.
type veteran struct {
	*paper
	key string
}

func (p *paper) moveToVersion4() veteran {
	p.moveTo("UTF8")
	p.exec(version4)
	chain, to := p.Genesis.ChainID(), dev(shop)
	return veteran{p, fmt.Sprintf(`'\x%x%x'`, chain[:], to[:])}
}

// move takes the cursor past every deposit so far.
func (v veteran) move(isSkip bool) {
	at := v.present()
	v.exec(fmt.Sprintf("SELECT quillway_lock_cursor(%s, 'shop', false); SELECT quillway_move_cursor(%[1]s, 'shop', %d, %d, %d, %d, NULL, NULL, NULL, %t)",
		v.key, at.Height, at.Index, at.Balance, at.Nonce, isSkip))
}

// creditedEarlier makes a deposit, and credits it as an earlier release did.
func (p *paper) creditedEarlier(memo string, move func()) {
	p.deposit(memo)
	p.exec("INSERT INTO credits (ref) VALUES ('" + memo + "')")
	move()
}

// loadAnew goes on in another database, which has only a dump.
func (p *paper) loadAnew(dump []byte) {
	p.moveTo("LATIN1")
	p.load(dump)
}

func TestABackupOfVersion4GoesOnByThePlanOfTheUpgradeWithNoPerson(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		fresh, v := must(p.text(catalogue)), p.moveToVersion4()
		p.deposit("x")
		v.move(true)
		p.creditedEarlier("a", func() { v.move(false) })
		dump := p.dump()
		p.creditedEarlier("b", func() { v.move(false) })
		p.deposit("y")
		v.move(true)
		p.creditedEarlier("c", func() { v.move(false) })
		p.plan = p.printedPlan(language, "shop")
		require.Equal(p, fresh, must(p.text(catalogue)))
		_, err := p.pool.Exec(p.ctx, "SELECT quillway_lock_cursor("+v.key+", 'shop', false)")
		require.ErrorContains(p, err, "does not exist", "a replica of version 4 can still credit")

		p.skip("z")
		later := edited(p.plan, "start", func(any) any { return p.present() })
		require.ErrorContains(p, p.receiveNothing(p.open(shop), later), "must start at its upgraded_at")
		p.deposit("d")
		p.creditUpTo(language, "abcd")
		p.loadAnew(dump)
		p.creditUpTo(language, "abcd")
	})
}

// TypeScript's Skip took a balance with no nonce, for a nonce of 0.
func TestAnUpgradeGivesASoundPlanToEveryFormOfCursor(t *testing.T) {
	p := onPaper(t)
	v := p.moveToVersion4()
	p.deposit("z")
	at := p.present()
	forms := map[string]string{
		"no balance": "NULL, NULL, NULL, NULL, NULL", "no nonce": fmt.Sprint(at.Balance, ", NULL, NULL, NULL, NULL"),
		"in a gap": fmt.Sprint("NULL, NULL, ", at.Height+1, ", ", at.Balance+1, ", 0"),
	}
	for name, form := range forms {
		p.exec(fmt.Sprintf("SELECT quillway_lock_cursor(%s, '%s', false); SELECT quillway_move_cursor(%[1]s, '%[2]s', %d, 0, %s, true)", v.key, name, at.Height, form))
	}
	p.deposit("a")
	p.open(shop)
	for name := range forms {
		p.exec("TRUNCATE credits")
		p.plan = must(p.text("SELECT plan FROM quillway_cursors WHERE name = '" + name + "'"))
		ended, stop := p.receive(creditMemo)
		require.Eventually(t, func() bool { return len(ended) > 0 || must(p.text("SELECT count(*) FROM credits")) != "0" }, patience, tick)
		stop()
		require.ErrorIs(t, <-ended, context.Canceled, name)
		p.credited("a")
	}
}

func TestAnUpgradeFromVersion4LeavesWaitingOrdersToBePaid(t *testing.T) {
	p := onPaper(t)
	p.moveToVersion4()
	p.leave("left", 10)
	p.pay(p.open(payer))
	p.await("SELECT status = 'confirmed' FROM quillway_orders")
}

func TestABackupOfVersion1WaitsForTheSkipsThatLeftNoTrace(t *testing.T) {
	inBothLanguages(t, func(p *paper, language string) {
		e := newElder(p, "UTF8")
		move := func() { e.creditAll(language, "shop") }
		p.creditedEarlier("a", move)
		dump := p.dump()
		p.creditedEarlier("b", move)
		from := p.present()
		p.deposit("y")
		skipped := between(from, p.present())
		move()
		p.exec(version4) // which records skips only from now on
		p.plan = p.printedPlan(language, "shop")
		p.deposit("c")
		p.creditUpTo(language, "abc")

		p.loadAnew(dump)
		w := p.startTwin(language, "KEYLESS=1", p.receiving())
		w.refusesToCredit("kept no record of skips", "1")
		p.plan = withSkip(string(w.jsonAfter("is then credited again: ")), skipped)
		w.kill()
		p.creditUpTo(language, "abc")
	})
}

func TestABackupFromBeforeAnUpgradedCursorLosesNoEarlierDeposit(t *testing.T) {
	p := onPaper(t)
	v := p.moveToVersion4()
	dump := p.dump()
	p.deposit("z")
	v.move(true)
	p.creditedEarlier("a", func() { v.move(false) })
	p.plan = p.printedPlan("Go", "shop")
	p.loadAnew(dump)
	p.plan = string(p.startTwin("Go", "KEYLESS=1", p.receiving()).jsonAfter("and use it: "))
	p.runAdvice(p.receiveNothing(p.open(shop), p.plan).Error(), "quillway_add_cursor")
	p.deposit("b")
	p.creditUpTo("Go", "ab")
}
