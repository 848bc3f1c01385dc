import glob,numpy as np,os
def load(k): return [np.loadtxt(f) for f in glob.glob(f"/tmp/tr/{k}*") if os.path.getsize(f)>5000]
W=load("w"); T=W[0][-1,0]; a,b=T-28,T-5; n=len(W)
w=np.vstack([np.c_[x[1:],x[1:,1]-x[:-1,5]][(x[1:,0]>a)&(x[1:,0]<b)] for x in W]); ms=lambda x:f"{1e3*x.mean():.1f}/{1e3*np.percentile(x,90):.1f}"
inj=.02+(w[:,7]+w[:,8])*1e-5
print(f"passes {len(w)/n/(b-a):.1f} scored {w[:,7].mean():.0f} read {w[:,8].mean():.0f} feeds {w[:,9].mean():.1f} inj",ms(inj),"plan",ms(w[:,2]-w[:,1]),"compute",ms(w[:,3]-w[:,2]),"over",ms(w[:,4]-w[:,1]-w[:,6]-inj),"send",ms(w[:,5]-w[:,4]),"linger",ms(w[:,1]-w[:,0]),"gap",ms(w[:,10]),"stall",ms(w[:,6]))
C=load("c"); c=np.vstack([np.c_[x[1:],np.diff(x[:,5]),np.diff(x[:,6])][(x[1:,0]>a)&(x[1:,0]<b)] for x in C])
print(f"sends {len(c)/6/(b-a):.1f} batches {c[:,9].sum()/6/(b-a):.1f} nodes {c[:,8].mean():.0f} step",ms(c[:,1]-c[:,0]),"write",ms(c[:,2]-c[:,1]),"latency",ms(c[:,3]),f"price {c[:,4].mean():.2f} late {c[:,7].mean():.1f}")
