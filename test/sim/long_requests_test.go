package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// numbered joins so many copies of a text, each with its number for every #.
func numbered(n int, text, between string) string {
	all := make([]string, n)
	for i := range all {
		all[i] = strings.ReplaceAll(text, "#", fmt.Sprint(i))
	}
	return strings.Join(all, between)
}

// repeat runs a command so many hundred times, each with another name for #.
func (b bench) repeat(hundreds int, command string) {
	for i := range hundreds {
		b.runs("a-2", numbered(100, strings.ReplaceAll(command, "#", fmt.Sprint(i, "-#")), ";"))
	}
}

func TestALongTransactionChangesNoHost(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.repeat(100, "SADD s #")
		b.Run(time.Second)
		epoch, standby := b.Machine("a-2").Node.Status().Epoch, b.Machine("a-1").Node
		// Pauses stand for the turns in which a slow processor would order the transaction, and show it.
		b.After(15*ms, func() { b.Do("{do: pause, node: a-0, for: 600ms}") })
		b.runs("a-2", "SUNIONSTORE one s")
		if b.Run(3 * time.Second); standby.Status().Epoch != epoch {
			b.t.Fatal("the host was given up")
		}
		b.runs("a-2", "SUNIONSTORE another s")
		b.Do("{do: pause, node: a-1, for: 600ms}")
		if b.Run(3 * time.Second); standby.Status().Epoch != epoch {
			b.t.Error("the standby was given up")
		}
	})
}

func TestARequestPaysForAllThatItLooksAt(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		long := strings.Repeat("a", 4000)
		b.runs("a-2", "SADD s "+long+"; XGROUP CREATE jobs g 0 MKSTREAM")
		b.repeat(50, "XADD jobs * n 1")
		b.runs("a-2", "XREADGROUP GROUP g others STREAMS jobs >")
		b.runs("a-2", numbered(40, "XGROUP DELCONSUMER jobs g idle#", ";")) // which do not look at the entries of others
		b.runs("a-2", numbered(300, "XREADGROUP GROUP g me COUNT 1 STREAMS jobs 0", ";"))
		for command, tooMany := range map[string]int{"SSCAN s 0 MATCH *" + long[:2000] + "b": 10, "XPENDING jobs g IDLE 9999999 - + 1 others": 30, "XAUTOCLAIM jobs g me 9999999 0 COUNT 500": 30} {
			b.Run(2 * time.Second)
			b.runs("a-2", command)
			if o := b.runAll("a-2", numbered(tooMany, command, ";"))[0]; o.Reason.Code != refusal.Oversized {
				b.t.Errorf("%d of %.30s got %q", tooMany, command, o.Reason)
			}
		}
	})
}

func TestCommandsWithinTheLimitsAreNotRefusedForGood(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		b.noteBulk()
		long := strings.Repeat("n", 900)
		b.repeat(55, "XADD events * n 1")
		b.repeat(25, "XADD "+long+" * n 1")
		b.repeat(20, "SADD draft #"+long[:450])
		b.runs("a-2", "COPY draft "+long[:100])
		for i := range 10 {
			b.runs("a-2", fmt.Sprintf("XGROUP CREATE report%d g 0 MKSTREAM; XADD report%[1]d * text %055000d", i, 1))
		}
		readAll := "XREADGROUP GROUP g me COUNT 1 STREAMS " + numbered(10, "report#", " ") + strings.Repeat(" >", 10)
		for _, command := range []string{"EVAL return(redis.call('XTRIM',KEYS[1],'MAXLEN','~',1)) 1 events", "XTRIM " + long + " MAXLEN ~ 1", "RENAME draft " + long[:100], readAll} {
			if b.Run(time.Second); b.runAll("a-2", command)[0].Fate != order.Saved {
				b.t.Errorf("%.40s was refused", command)
			}
		}
		if len(entriesIn(b.runs("a-2", readAll).Old)) != 1 {
			b.t.Error("a second read has not given the last stream's entry")
		}
	})
}
