package resp

import "github.com/tallyhouse/tallyhouse/internal/serving/syntax"

// answerSentinel answers as the only Sentinel of a master without replicas. The master goes by any name.
func answerSentinel(r *request, args [][]byte) error {
	master, err := r.server.config.Announcement.master()
	if err != nil {
		return err
	}
	switch out, sub, named := &r.reply, args[0], len(args) == 2; {
	case syntax.Is(sub, "GET-MASTER-ADDR-BY-NAME") && named:
		out.texts(master.host, master.portText())
	case syntax.Is(sub, "MASTER") && named:
		describeMaster(out, string(args[1]), master)
	case syntax.Is(sub, "MASTERS") && len(args) == 1:
		names := r.server.config.Announcement.masters
		out.array(len(names))
		for _, name := range names {
			describeMaster(out, name, master)
		}
	case (syntax.Is(sub, "REPLICAS") || syntax.Is(sub, "SLAVES") || syntax.Is(sub, "SENTINELS")) && named:
		out.array(0)
	default:
		return errSubcommand("SENTINEL", sub, "GET-MASTER-ADDR-BY-NAME, MASTER, MASTERS, REPLICAS, SLAVES and SENTINELS")
	}
	return nil
}

func describeMaster(out *output, name string, master endpoint) {
	fields := []Field{
		{"name", name}, {"ip", master.host}, {"port", master.portText()}, {"runid", master.id()}, {"flags", "master"},
		{"role-reported", "master"}, {"config-epoch", "1"}, {"num-slaves", "0"}, {"num-other-sentinels", "0"}, {"quorum", "1"},
	}
	out.pairs(len(fields))
	for _, f := range fields {
		out.pair(f.Name, f.Value)
	}
}

// answerRole is how some clients check the address that a Sentinel gave them.
func answerRole(r *request, _ [][]byte) error {
	r.reply.array(3)
	r.reply.text("master")
	r.reply.integer(0)
	r.reply.array(0)
	return nil
}
