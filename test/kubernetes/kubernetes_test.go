// Package kubernetes checks deploy/kubernetes as far as can be done without a
// cluster: kustomize builds it, and every object must be one that the API knows,
// with no field that the API lacks.
package kubernetes

import (
	"maps"
	"slices"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"sigs.k8s.io/kustomize/api/krusty"
	"sigs.k8s.io/kustomize/kyaml/filesys"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func build(t *testing.T, overlay string) (objects []runtime.Object) {
	scheme := runtime.NewScheme()
	groups := runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, networking.AddToScheme, policy.AddToScheme)
	must(t, groups.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()

	built, err := krusty.MakeKustomizer(krusty.MakeDefaultOptions()).Run(filesys.MakeFsOnDisk(), "../../deploy/kubernetes/"+overlay)
	must(t, err)
	for _, resource := range built.Resources() {
		object, _, err := decoder.Decode([]byte(resource.MustYaml()), nil, nil)
		if err != nil {
			t.Fatalf("%s: %v", resource.CurId(), err)
		}
		objects = append(objects, object)
	}
	return objects
}

func all[T any](objects []runtime.Object) (found []T) {
	for _, object := range objects {
		if o, ok := object.(T); ok {
			found = append(found, o)
		}
	}
	return found
}

// sets are keyed by their component: replica or edge.
func sets(objects []runtime.Object) map[string]apps.StatefulSetSpec {
	found := map[string]apps.StatefulSetSpec{}
	for _, set := range all[*apps.StatefulSet](objects) {
		found[set.Spec.Template.Labels["app.kubernetes.io/component"]] = set.Spec
	}
	return found
}

func pods(objects []runtime.Object) map[string]core.PodTemplateSpec {
	return map[string]core.PodTemplateSpec{
		"replica": sets(objects)["replica"].Template,
		"edge":    sets(objects)["edge"].Template,
	}
}

func selects(selector *meta.LabelSelector, has map[string]string) bool {
	s, err := meta.LabelSelectorAsSelector(selector)
	return err == nil && s.Matches(labels.Set(has))
}

func TestEveryPortHasAServiceAndEveryMountAVolume(t *testing.T) {
	for _, overlay := range []string{"base", "found"} {
		objects := build(t, overlay)
		for name, pod := range pods(objects) {
			listening, served := map[string]int32{}, map[string]int32{}
			for _, port := range pod.Spec.Containers[0].Ports {
				listening[port.Name] = port.ContainerPort
			}
			for _, service := range all[*core.Service](objects) {
				for _, port := range service.Spec.Ports {
					if selects(&meta.LabelSelector{MatchLabels: service.Spec.Selector}, pod.Labels) {
						served[port.Name] = port.Port
					}
				}
			}
			if !maps.Equal(listening, served) {
				t.Errorf("%s: the %s listens on %v, but its services have %v", overlay, name, listening, served)
			}
			checkVolumes(t, objects, sets(objects)[name])
		}
	}
}

func checkVolumes(t *testing.T, objects []runtime.Object, set apps.StatefulSetSpec) {
	pod := set.Template.Spec
	volumes := []string{set.VolumeClaimTemplates[0].Name}
	for _, v := range pod.Volumes {
		volumes = append(volumes, v.Name)
		if v.ConfigMap != nil && !slices.ContainsFunc(all[*core.ConfigMap](objects), func(m *core.ConfigMap) bool { return m.Name == v.ConfigMap.Name }) {
			t.Errorf("there is no ConfigMap %s", v.ConfigMap.Name)
		}
	}
	for _, container := range slices.Concat(pod.InitContainers, pod.Containers) {
		for _, mount := range container.VolumeMounts {
			if !slices.Contains(volumes, mount.Name) {
				t.Errorf("%s mounts %s, which is no volume", container.Name, mount.Name)
			}
		}
	}
}

// admits says whether a pod in our namespace, which has no labels itself, may reach a named port.
func admits(policies []*networking.NetworkPolicy, from, to map[string]string, port string) bool {
	guarded := false
	for _, p := range policies {
		if !selects(&p.Spec.PodSelector, to) {
			continue
		}
		guarded = true
		for _, rule := range p.Spec.Ingress {
			ofPort := func(p networking.NetworkPolicyPort) bool { return p.Port.String() == port }
			ofPeer := func(p networking.NetworkPolicyPeer) bool {
				return selects(p.PodSelector, from) || selects(p.NamespaceSelector, nil)
			}
			if (len(rule.Ports) == 0 || slices.ContainsFunc(rule.Ports, ofPort)) && (len(rule.From) == 0 || slices.ContainsFunc(rule.From, ofPeer)) {
				return true
			}
		}
	}
	return !guarded
}

func TestThePoliciesAdmitJustThese(t *testing.T) {
	objects := build(t, "base")
	targets := pods(objects)
	callers := map[string]map[string]string{
		"replica": targets["replica"].Labels, "edge": targets["edge"].Labels, "stranger": nil,
		"gateway": {"tallyhouse/gateway": "true"}, "operator": {"tallyhouse/operator": "true"},
	}
	var got []string
	for caller, from := range callers {
		for target, pod := range targets {
			for _, port := range pod.Spec.Containers[0].Ports {
				if admits(all[*networking.NetworkPolicy](objects), from, pod.Labels, port.Name) {
					got = append(got, caller+" to "+target+" "+port.Name)
				}
			}
		}
	}
	slices.Sort(got)
	want := []string{
		"edge to replica http", "edge to replica resp",
		"gateway to edge grpc", "gateway to edge http", "gateway to edge resp",
		"operator to edge http", "operator to replica http",
		"replica to replica http", "replica to replica peer",
	}
	if !slices.Equal(got, want) {
		t.Errorf("they admit %q, want %q", got, want)
	}
}
